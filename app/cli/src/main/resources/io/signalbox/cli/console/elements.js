// What the pages are made of. Clients choose much of the text, so it is only ever added as text.

function fill(made, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children.flat(Infinity).filter((child) => child !== false && child !== undefined));
  return made;
}

export const element = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const shape = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/**
 * Gives an element these children, by replacing only what differs. So a selection, the focus and a
 * table's scroll outlast a refresh.
 */
export function update(parent, children) {
  const old = [...parent.childNodes];
  children.forEach((child, i) => {
    if (i >= old.length) parent.append(child);
    else if (old[i].cloneNode().isEqualNode(child.cloneNode())) update(old[i], [...child.childNodes]);
    else old[i].replaceWith(child);
  });
  old.slice(children.length).forEach((child) => child.remove());
}

export const card = (title, ...children) =>
  element('section', { class: 'card' }, element('h2', {}, title), ...children);

/** The tone is 'good', 'warn', 'bad' or 'plain'. */
export const badge = (tone, text) => element('span', { class: `badge ${tone}` }, text);

export const notice = (tone, ...children) => element('p', { class: `notice ${tone}` }, ...children);

export const empty = (text) => element('p', { class: 'empty' }, text);

export const dim = (text) => element('span', { class: 'dim' }, text);

export const code = (text) => element('code', {}, text);

export const link = (page, parameters, text) =>
  element('a', { href: `#/${page}?${new URLSearchParams(parameters)}` }, text);

export const pathLink = (path, text = path) => link('tree', { path }, element('code', { class: 'path' }, text));

export const sessionLink = (id) => link('session', { id }, code(id));

/** A heading that begins with '>' is that of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, column, content) =>
    element(tag, headings[column].startsWith('>') ? { class: 'number' } : {}, content);
  return element('div', { class: 'scroll' }, element('table', {},
    element('thead', {}, element('tr', {}, headings.map((text, i) => cell('th', i, text.replace(/^>/, ''))))),
    element('tbody', {}, rows.map((row) => element('tr', {}, row.map((each, i) => cell('td', i, each)))))));
}

export const facts = (pairs) =>
  element('dl', {}, pairs.filter(Boolean).flatMap(([name, value]) => [element('dt', {}, name), element('dd', {}, value)]));

export const number = (value) => Math.round(value).toLocaleString('en');

export const count = (value, thing) => `${number(value)} ${thing}${value === 1 ? '' : 's'}`;

export const millis = (value) => `${value < 100 ? value.toFixed(1) : number(value)} ms`;

export const moment = (epochMillis) => new Date(epochMillis).toISOString().replace('T', ' ').replace(/\..*/, ' UTC');

export function age(elapsedMillis) {
  const seconds = Math.floor(elapsedMillis / 1000);
  const [minutes, hours, days] = [60, 3600, 86400].map((unit) => Math.floor(seconds / unit));
  if (days) return `${days} d ${hours % 24} h`;
  if (hours) return `${hours} h ${minutes % 60} min`;
  return minutes ? `${minutes} min ${seconds % 60} s` : `${(elapsedMillis / 1000).toFixed(1)} s`;
}
