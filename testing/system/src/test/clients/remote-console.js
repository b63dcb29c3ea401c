// Looks at a console from another machine, over HTTPS, while the other server is paused.
// Arguments: the console's URL, the hash of its public key, and the other server's pid.
const assert = require('node:assert/strict');
const { chromium } = require('playwright-core');

const [url, keyHash, otherPid] = process.argv.slice(2);

async function tour(page) {
  page.setDefaultTimeout(60_000);
  const see = (text) => page.getByText(text).first().waitFor();
  await page.goto(url);
  await page.getByLabel('User').fill('ops');
  assert.doesNotMatch(await page.content(), /servers are serving/);
  await page.getByLabel('Password').fill('secret');
  await page.getByLabel('Password').press('Enter');
  await see('2 of 2 servers are serving');

  process.kill(Number(otherPid), 'SIGSTOP');
  await see('Missing or behind: the server');
  await page.getByRole('link', { name: 'Sessions', exact: true }).first().click();
  await see('Could not ask the servers at');
}

(async () => {
  const browser = await chromium.launch({
    executablePath: '/usr/bin/chromium',
    args: [`--ignore-certificate-errors-spki-list=${keyHash}`, '--no-proxy-server'],
  });
  await tour(await browser.newPage()).finally(() => browser.close());
  console.log('toured');
})();
