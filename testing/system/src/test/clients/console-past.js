// Looks into a slow disk that is over, in Chromium, on the cluster that ConsolePastTest has set up.
// Arguments: the console's port, and the client's session in hexadecimal, without its 0x.
const assert = require('node:assert/strict');
const { chromium } = require('playwright-core');

const [port, session] = process.argv.slice(2);

async function tour(browser) {
  const page = await browser.newPage({ timezoneId: 'Asia/Tokyo' });
  page.setDefaultTimeout(60_000);
  const mishaps = [];
  page.on('pageerror', (error) => mishaps.push(error.message));
  page.on('dialog', (dialog) => mishaps.push(`a dialog: ${dialog.message()}`));
  const open = (hash) => page.goto(`http://127.0.0.1:${port}/#/${hash}`);
  const see = (text) => page.getByText(text).first().waitFor();
  const follow = (name, within = page) => within.getByRole('link', { name, exact: true }).first().click();
  const row = (text) => page.getByRole('row').filter({ hasText: text }).first();
  const card = (title) => page.locator('.card', { has: page.getByRole('heading', { name: title }) });

  // A tab that is opened afterwards is led from the fault to the request.
  await open('');
  await follow('what happened');
  await see('Serving slowly.');
  assert.match(await page.title(), /^History · /);
  await follow('1 day');
  await page.locator('.views span', { hasText: '1 day' }).waitFor();
  await page.getByText('The worst p99 was').getByRole('link').click();
  await see(/took over 100 ms from .* UTC to .* UTC/);
  await page.getByRole('link', { name: /^disk \(\d+\)/ }).click();
  await page.locator('.views span', { hasText: 'disk' }).waitFor();
  assert.match(await row('setData').innerText(), new RegExp(
    `\\d ms\\s+disk\\s+The store node .* to sync.*commit .*setData\\s+/<img src=x onerror=alert\\(1\\)>.*0x${session}\\s+127.0.0.1:\\d+.* UTC`, 's'));
  assert.equal(await page.locator('main img').count(), 0);

  await follow('Sessions');
  await page.getByLabel('Search').fill(session.toUpperCase());
  await page.getByLabel('Search').press('Enter');
  await see('Ephemeral nodes (620)');
  assert.equal(await page.evaluate(() => document.activeElement.name), 'search');
  await follow('Next page →', card('Ephemeral nodes'));
  await see('501 to 620 of 620');
  await see('/mine/619');
  assert.match(await page.title(), new RegExp(`^0x${session} · Sessions · `));
  const watched = new Set();
  for (const place of ['1 to 200 of 450', '201 to 400 of 450', '401 to 450 of 450']) {
    if (watched.size > 0) await follow('Next page →', card('Watches'));
    await page.getByText(place, { exact: true }).waitFor();
    (await card('Watches').locator('td code').allInnerTexts()).forEach((path) => watched.add(path));
  }
  assert.equal(watched.size, 450);
  await follow('← Previous page', card('Watches'));
  await page.getByText('201 to 400 of 450', { exact: true }).waitFor();
  assert.ok((await card('Watches').boundingBox()).y < 100, 'another page of a list begins at that list');

  await follow('Overview');
  await follow('Who?', row('/mine/007'));
  await see('All clients of this subtree');
  assert.match(await row(session).innerText(), /127\.0\.0\.1:\d+\s+–\s+[1-9]/);
  await open('top?path=/mine/008');
  await see('There were no requests in the last second');

  await open('du?path=/mine');
  await see(/Added up at .* UTC/);

  await page.setViewportSize({ width: 390, height: 700 });
  await open('du?path=/');
  await see('/mine');
  const data = await page.locator('td.number:visible').last().boundingBox();
  assert.ok(data.x + data.width <= 390, 'a size is on the screen');
  for (const hash of ['top', 'top?by=path&sort=reads']) {
    await open(hash);
    await page.locator('th:visible', { hasText: hash === 'top' ? 'Requests/s' : 'Reads/s' }).waitFor();
    const rate = await page.locator('td.number:visible').first().boundingBox();
    assert.ok(rate.x + rate.width <= 390, `the rate is on the screen of ${hash}`);
  }
  for (const [hash, text] of [['past', 'Seen at'], ['slow', 'Ended, and where'], ['tree?path=/mine', '1 to 100 of 620']]) {
    await open(hash);
    await see(text);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390, hash);
  }
  assert.ok((await page.getByText('hi!').boundingBox()).y < 700, 'the data are on the first screen');

  await page.route('**/api/node?*', (route) => route.fulfill({ status: 503, json: { error: 'the store does not answer' } }));
  await see('The store does not answer.');
  assert.ok(await page.getByText('hi!').isVisible(), 'an error leaves the last data');
  await page.unrouteAll();
  await page.getByText('Not refreshing.').waitFor({ state: 'hidden' });

  assert.deepEqual(mishaps, []);
}

(async () => {
  const browser = await chromium.launch({ executablePath: '/usr/bin/chromium', args: ['--no-proxy-server'] });
  await tour(browser).finally(() => browser.close());
  console.log('toured');
})();
