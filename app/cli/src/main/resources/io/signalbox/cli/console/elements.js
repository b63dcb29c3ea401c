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

/** Marks what would not show, so that names which differ look different. A copy has no marks. */
export const code = (text) => element('code', {}, text.split(/([\p{Z}\p{Cc}\p{Cf}])/u).map((part, i) => {
  if (i % 2 === 0) return part;
  const name = `U+${part.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}`;
  return element('span', part === ' ' ? { class: 'space' } : { class: 'unseen', 'data-name': name }, part);
}));

export const hashOf = (page, parameters) => `#/${page}?${new URLSearchParams(parameters)}`;

export const link = (page, parameters, text) => element('a', { href: hashOf(page, parameters) }, text);

export const pathLink = (path, text = path) => link('tree', { path }, code(text));

/** A session has no id here if that would open it. */
export const sessionLink = (id) => (id ? link('session', { id }, code(id)) : dim('hidden'));

/** A path whose load is hidden stands for those of its children that the viewer may not read. */
export const busyPath = (path, isHidden) => [isHidden && [badge('plain', 'hidden by ACLs'), dim(' below ')], pathLink(path)];

export const whoLink = (path) => element('span', { class: 'aside' }, link('top', { path }, 'Who?'));

export const users = (connection) =>
  (connection?.ids.length ? connection.ids.map((id) => element('div', {}, code(id))) : dim('–'));

export const gaps = ({ unanswered, missing = [] }) => unanswered.length + missing.length > 0
  && notice('warn', `Could not ask the servers at ${[...unanswered, ...missing].join(', ')}, so their connections are left out.`);

export const rest = (all, shown) => all > shown && empty(`And ${number(all - shown)} more.`);

/**
 * Where a page is in a list, and the ways to others. The total may be unknown. Each way is the
 * parameters that lead there, or false.
 */
export function pager(page, { before, shown, total }, { first, previous, next }) {
  return (before > 0 || Boolean(next)) && element('div', { class: 'paging' },
    dim(shown > 0 ? `${number(before + 1)} to ${number(before + shown)}${total === undefined ? '' : ` of ${number(total)}`}` : 'There are no more.'),
    before > 0 && link(page, first, 'First page'),
    before > 0 && previous && link(page, previous, '← Previous page'),
    next && link(page, next, 'Next page →'));
}

/** For a list whose page is named by one parameter, which counts what comes before it. */
export function numberedPager(page, parameters, name, size, total, hasMore = false) {
  const before = Number(parameters[name] ?? 0);
  const at = (place) => ({ ...parameters, [name]: Math.max(0, place) });
  return pager(page, { before, shown: Math.min(size, (total ?? Infinity) - before), total },
    { first: at(0), previous: at(before - size), next: (hasMore || before + size < total) && at(before + size) });
}

/** Each part is its share of the whole bar, and its class. */
export const bar = (...parts) => element('div', { class: 'bar' }, parts.map(([share, style]) => {
  const made = element('span', { class: style });
  made.style.width = `${100 * (share || 0)}%`;
  return made;
}));

/** Ways to look at one thing. Each is its text, whether it is the present one, and its page and parameters. */
export const views = (all) => element('div', { class: 'views' }, all.map(([text, isHere, page, parameters]) =>
  (isHere ? element('span', {}, text) : link(page, parameters, text))));

/** A path whose every part leads to that node, and the ways to look at it. */
export function heading(path, here) {
  const names = path.split('/').slice(1).filter(Boolean);
  const part = (depth, text) => link(here === 'du' ? here : 'tree', { path: `/${names.slice(0, depth).join('/')}` }, code(text));
  const pages = { tree: 'Node', du: 'Its size', lock: 'As a lock', watchers: 'Who watches it', top: 'Who uses it' };
  return element('div', { class: 'heading' },
    element('h1', {}, part(0, '/'), names.flatMap((name, i) => [i > 0 && code('/'), part(i + 1, name)])),
    views(Object.entries(pages).map(([page, text]) => [text, page === here, page, { path }])));
}

/** A heading with '>' in front is that of a column of numbers, and one with '~' of one that a phone leaves out. */
export function table(headings, rows) {
  const styles = headings.map((text) => [/^~?>/.test(text) && 'number', text.startsWith('~') && 'wide'].filter(Boolean).join(' '));
  const cell = (tag, column, content) => element(tag, styles[column] ? { class: styles[column] } : {}, content);
  return element('div', { class: 'scroll' }, element('table', {},
    element('thead', {}, element('tr', {}, headings.map((text, i) => cell('th', i, text.replace(/^[~>]+/, ''))))),
    element('tbody', {}, rows.map((row) => element('tr', {}, row.map((each, i) => cell('td', i, each)))))));
}

export const facts = (pairs) =>
  element('dl', {}, pairs.filter(Boolean).flatMap(([name, value]) => [element('dt', {}, name), element('dd', {}, value)]));

export const number = (value) => Math.round(value).toLocaleString('en');

export const count = (value, thing) => `${number(value)} ${thing}${value === 1 ? '' : 's'}`;

export function size(bytes, kilo = 1024) {
  const power = [1, 2, 3, 4, 5].filter((each) => bytes >= kilo ** each).length;
  return power === 0 ? `${bytes} B` : `${(bytes / kilo ** power).toFixed(1)} ${'kMGTP'[power - 1]}B`;
}

export const millis = (value) => `${value < 100 ? value.toFixed(1) : number(value)} ms`;

export const moment = (epochMillis) => new Date(epochMillis).toISOString().replace('T', ' ').replace(/\..*/, ' UTC');

export function age(elapsedMillis) {
  const seconds = Math.floor(elapsedMillis / 1000);
  const [minutes, hours, days] = [60, 3600, 86400].map((unit) => Math.floor(seconds / unit));
  if (days) return `${days} d ${hours % 24} h`;
  if (hours) return `${hours} h ${minutes % 60} min`;
  return minutes ? `${minutes} min ${seconds % 60} s` : `${(elapsedMillis / 1000).toFixed(1)} s`;
}
