// The pages that say who uses the cluster: its busiest clients and paths, its largest subtrees, and whom it holds back.
import {
  age, badge, bar, busyPath, card, code, count, dim, element, empty, gaps, heading, link, millis, moment, notice,
  number, pathLink, rest, sessionLink, size, table, users, views, whoLink,
} from './elements.js';

const MEASURES = ['requests', 'writes', 'reads', 'bytes', 'watches', 'events'];

const capitalised = (word) => word[0].toUpperCase() + word.slice(1);

const searchLink = (search) => link('sessions', { search }, code(search));

/** For each way to add load up, the cells that name a row. */
const NAMES = {
  session: ({ name, connection }) => [
    name || connection ? sessionLink(name) : dim('gone'), connection ? code(connection.address) : '', users(connection),
  ],
  address: ({ name }) => [searchLink(name)],
  user: ({ name }) => [name ? searchLink(name) : dim('not logged in')],
  path: ({ name, isHidden }) => [[busyPath(name, isHidden), !isHidden && whoLink(name)]],
};

export async function topPage(ask, { by = 'session', sort = 'requests', path = '' }) {
  const top = await ask('top', { by, sort, path });
  const scope = path ? { path } : {};
  const kind = top.by.toLowerCase();
  const headings = [capitalised(kind), ...(kind === 'session' ? ['~Client', '~User'] : []), '~Share'];
  const row = (each) => [
    ...NAMES[kind](each), bar([each[sort] / top.total[sort], 'writes']),
    ...MEASURES.map((measure) => (measure === 'bytes' ? size : number)(each[measure])),
  ];
  return [
    path && heading(path, 'top'),
    element('div', { class: 'heading' },
      views(Object.keys(NAMES).map((each) => [`By ${each}`, each === kind, 'top', { ...scope, by: each, sort }])),
      views(MEASURES.map((each) => [capitalised(each), each === sort, 'top', { ...scope, by, sort: each }]))),
    gaps(top),
    card(`${gaps(top) ? 'The other' : 'All'} clients${path && ' of this subtree'}, a second: ${count(top.total.writes, 'write')}, ${count(top.total.reads, 'read')} and ${size(top.total.bytes)}`,
      top.rows.length === 0
        ? empty(`There were no ${sort} in the last second.`)
        : element('div', { class: 'fits' },
          table([...headings, ...MEASURES.map((each) => `${each === sort ? '' : '~'}>${capitalised(each)}/s`)], top.rows.map(row))),
      kind === 'path' && element('p', { class: 'note plain' }, "A path's figures include all that is below it.")),
  ];
}

export async function limitsPage(ask) {
  const [{ limits, bans, hidden }, { overview }] = await Promise.all([ask('limits'), ask('overview')]);
  const { delays } = overview;
  const subject = ({ kind, name }) => [kind.toLowerCase(), kind === 'PATH' ? pathLink(name) : searchLink(name)];
  const bound = (value, format = number) => (value ? format(value) : dim('–'));
  return [
    gaps(overview),
    delays.perSecond > 0 && notice('warn',
      `Limits hold back ${count(Math.ceil(delays.perSecond), 'request')} a second: p50 ${millis(delays.p50Millis)}, p99 ${millis(delays.p99Millis)}.`),
    hidden > 0 && notice('plain', `ACLs hide ${count(hidden, 'limit')} from you. 'signalbox limit list' shows them all.`),
    card('Limits', limits.length === 0
      ? empty(hidden > 0 ? 'None that can be shown.' : 'There are none.')
      : table(['Kind', 'Name', '>Writes/s', '>Reads/s', '>Bytes/s', '>Sessions'], limits.map((limit) => [
        ...subject(limit.subject), bound(limit.writes), bound(limit.reads), bound(limit.bytes, (bytes) => size(bytes, 1000)), bound(limit.sessions),
      ]))),
    card('Bans', bans.length === 0
      ? empty('There are none.')
      : table(['Kind', 'Name', 'Until'], bans.map((ban) => [...subject(ban.subject), moment(ban.untilMillis)]))),
  ];
}

/** It reads a whole subtree, so it does not refresh once that is done. */
export async function sizesPage(ask, { path }, finish) {
  const sizes = await ask('du', { path });
  if (sizes.isComplete) finish();
  const row = (child) => (child.nodes === 0 && child.hidden > 0
    ? [[code(child.path), ' ', badge('plain', 'hidden by its ACL')], '', '', '', '']
    : [link('du', { path: child.path }, code(child.path)), number(child.nodes), bar([child.nodes / sizes.nodes, 'reads']),
      size(child.bytes), bar([child.bytes / sizes.bytes, 'writes'])]);
  return [
    heading(sizes.path, 'du'),
    !sizes.isComplete && notice('warn', 'Still adding up. This is what has been found so far.'),
    sizes.hidden > 0 && notice('plain',
      `ACLs hide ${count(sizes.hidden, 'subtree')} from you, which these figures leave out. 'signalbox du' counts everything.`),
    card(`${count(sizes.nodes, 'node')} and ${size(sizes.bytes)} of data`,
      sizes.childCount === 0 ? empty('It has no children.') : element('div', { class: 'fits' },
        table(['Child', '>Nodes', '~', '>Data', '~'], sizes.children.map(row))),
      rest(sizes.childCount, sizes.children.length),
      sizes.isComplete && element('p', { class: 'note plain' },
        `Added up at ${moment(Date.now())}, in ${age(sizes.tookMillis)}. Press Show to do so again.`)),
  ];
}
