// Uses the web console in Chromium as an operator would, on the cluster that ConsoleTest has set up.
// Arguments: the console's port, the sessions of the lock's holder and its waiter, the pids of the
// console's server and of the other one, and that one's address.
const assert = require('node:assert/strict');
const { chromium } = require('playwright-core');

const [port, holder, waiter, ownPid, otherPid, otherServer] = process.argv.slice(2);

async function whilePaused(pid, action) {
  process.kill(Number(pid), 'SIGSTOP');
  await action().finally(() => process.kill(Number(pid), 'SIGCONT'));
}

async function tour(browser) {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  const hosts = new Set();
  const mishaps = [];
  page.on('request', (request) => hosts.add(new URL(request.url()).hostname));
  page.on('pageerror', (error) => mishaps.push(error.message));
  page.on('dialog', (dialog) => mishaps.push(`a dialog: ${dialog.message()}`));
  page.on('console', (line) => line.text().includes('Content Security Policy') && mishaps.push(line.text()));

  const see = (text) => page.getByText(text).first().waitFor();
  const follow = (name) => page.getByRole('link', { name, exact: true }).first().click();
  const rowOf = (text) => page.getByRole('row').filter({ hasText: text }).innerText();
  const logIn = async (user, password) => {
    await page.getByLabel('User').fill(user);
    await page.getByLabel('Password').fill(password);
    await page.getByLabel('Password').press('Enter');
  };

  await page.goto(`http://127.0.0.1:${port}/`);
  await see('2 of 2 servers are serving');
  await see('2 ephemeral');
  await see(/^(leader|The store is FoundationDB\.)$/);
  await page.locator('.chart path[d*=L]').first().waitFor({ state: 'attached' });

  // Text that is selected stays so, and does not keep the page from showing what happens.
  await page.getByRole('heading', { name: 'Servers' }).selectText();
  await whilePaused(otherPid, async () => {
    await see(`Missing or behind: the server ${otherServer}`);
    assert.equal(await page.evaluate(() => getSelection().toString().trim()), 'Servers');
    await page.reload();
    await see('1 of 2 servers is serving');
    assert.match(await rowOf(otherServer), /missing/);
  });
  await see('2 of 2 servers are serving');
  await whilePaused(ownPid, () => see('Not refreshing.'));
  await page.getByText('Not refreshing.').waitFor({ state: 'hidden' });

  await follow('Tree');
  assert.match(await rowOf('secret'), /hidden by its ACL/);
  await follow('<img src=x onerror=alert(1)>');
  await see('<script>alert(2)</script>');
  await follow('/');
  await follow('routes');
  await follow('As a lock');
  assert.match(await rowOf('holds'), new RegExp(`${holder}\\s+127\\.0\\.0\\.1:\\d+\\s+digest:ops`));
  assert.match(await rowOf('waiter 1'), new RegExp(waiter));

  await follow(waiter);
  await see('Ephemeral nodes (1)');
  await follow('/routes/lock-0000000000');
  await see('Watched by 1 connected session');
  assert.match(await rowOf(waiter), /data/);

  await follow('Tree');
  await page.getByLabel('Path').fill('/secret');
  await page.getByRole('button', { name: 'Show' }).click();
  await see('The ACL of /secret does not let you read it');

  // By any name but its loopback address, the console shows nothing until one has logged in.
  await page.goto(`http://console.test:${port}/#/tree?path=/secret`);
  await logIn('ops', 'guess');
  await see('The user or the password is wrong');
  await logIn('ops', 'secret');
  await see('the launch codes');
  await page.getByRole('button', { name: 'Log out ops' }).click();
  await page.getByLabel('Password').waitFor();
  assert.doesNotMatch(await page.content(), /launch codes/);

  assert.deepEqual([...hosts], ['127.0.0.1', 'console.test']);
  assert.deepEqual(mishaps, []);
}

(async () => {
  const browser = await chromium.launch({
    executablePath: '/usr/bin/chromium',
    args: ['--host-resolver-rules=MAP console.test 127.0.0.1', '--no-proxy-server'],
  });
  await tour(browser).finally(() => browser.close());
  console.log('toured');
})();
