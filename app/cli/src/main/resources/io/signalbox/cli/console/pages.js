// The pages about one thing: a node, a lock, a session, and those who watch a path.
import {
  age, badge, card, code, count, dim, element, empty, facts, link, moment, notice, number, pathLink, sessionLink, table,
} from './elements.js';

const WATCH_KINDS = { DATA: 'data', CHILDREN: 'children', PERSISTENT: 'persistent', RECURSIVE: 'recursive' };

const nameOf = (path) => path.slice(path.lastIndexOf('/') + 1);

const childOf = (path, name) => `${path === '/' ? '' : path}/${name}`;

const gaps = ({ unanswered }) => unanswered.length > 0
  && notice('warn', `Could not ask the servers at ${unanswered.join(', ')}, so their connections are left out.`);

const rest = (all, shown) => all > shown && empty(`And ${number(all - shown)} more.`);

const users = (connection) => (connection?.ids.length ? connection.ids.join(', ') : dim('–'));

/** A path whose every part leads to that node, and the ways to look at it. */
function heading(path, here) {
  const names = path.split('/').slice(1).filter(Boolean);
  const views = [['tree', 'Node'], ['lock', 'As a lock'], ['watchers', 'Who watches it']];
  return element('div', { class: 'heading' },
    element('h1', {}, pathLink('/'), names.flatMap((name, i) =>
      [i > 0 && code('/'), pathLink(`/${names.slice(0, i + 1).join('/')}`, name)])),
    element('div', { class: 'views' }, views.map(([page, text]) =>
      (page === here ? element('span', {}, text) : link(page, { path }, text)))));
}

export async function treePage(ask, { path, after = '' }) {
  const { stat, acl, data, children, next } = await ask('node', { path, after });
  const row = ({ name, stat: child }) => (child
    ? [pathLink(childOf(path, name), name), child.owner ? sessionLink(child.owner) : '',
      number(child.children), number(child.bytes), dim(`${age(Math.max(0, Date.now() - child.modified))} ago`)]
    : [code(name), badge('plain', 'hidden by its ACL'), '', '', '']);
  return [
    heading(path, 'tree'),
    element('div', { class: 'split' },
      card(`Children (${number(stat.children)})`,
        children.length === 0
          ? empty(after ? 'It has no more.' : 'It has none.')
          : table(['Name', 'Ephemeral owner', '>Children', '>Bytes', '>Modified'], children.map(row)),
        (after || next !== undefined) && element('p', { class: 'paging' },
          after !== '' && link('tree', { path }, '← First page'),
          next !== undefined && link('tree', { path, after: next }, 'Next page →'))),
      element('div', { class: 'page' },
        card('Stat', facts([
          stat.owner && ['Owner', sessionLink(stat.owner)],
          ['Created', moment(stat.created)],
          ['Modified', moment(stat.modified)],
          ['Version', number(stat.version)],
          ['czxid', code(stat.czxid)],
          ['mzxid', code(stat.mzxid)],
          ['ACL', acl.map((entry) => element('div', {}, code(entry)))],
        ])),
        card(`Data (${count(stat.bytes, 'byte')}${data.isText ? '' : ', in hexadecimal'})`,
          stat.bytes === 0 ? empty('It has none.') : element('pre', { class: 'data' }, data.shown, data.isCut && dim(' …'))))),
  ];
}

export async function lockPage(ask, { path }) {
  if (!path) {
    return [empty('Give the path of a lock or an election, or find it in the tree, to see who holds it and who waits.')];
  }
  const lock = await ask('lock', { path });
  const holders = lock.contenders.filter((each) => each.holds);
  const waiters = lock.contenders.filter((each) => !each.holds);
  const session = (each) => {
    if (each.ageMillis === undefined) return badge('plain', 'hidden by its ACL');
    return each.session ? sessionLink(each.session) : badge('warn', 'not ephemeral: never released');
  };
  const client = (each) => {
    if (each.connection) return code(each.connection.address);
    return each.session ? badge('warn', lock.unanswered.length ? 'unknown' : 'disconnected') : '';
  };
  const row = (each, place) => [
    each.holds ? badge('good', 'holds') : badge('plain', `waiter ${place - holders.length + 1}`),
    session(each), client(each), users(each.connection), each.connection ? code(each.connection.server) : '',
    each.ageMillis === undefined ? '' : age(each.ageMillis), pathLink(each.path, nameOf(each.path)),
  ];
  return [
    heading(lock.path, 'lock'),
    gaps(lock),
    card(lock.count === 0 ? 'Free' : `${count(lock.holders, 'holder')} and ${count(lock.count - lock.holders, 'waiter')}`,
      lock.count === 0
        ? empty('Nobody holds it: it has no sequential children.')
        : table(['State', 'Session', 'Client', 'User', 'Server', '>Since it asked', 'Node'], [...holders, ...waiters].map(row)),
      rest(lock.count, lock.contenders.length)),
  ];
}

export async function sessionPage(ask, { id }) {
  if (!id) {
    return [empty('Give a session id, or follow one from a lock or an ephemeral node, to see its client and what it owns.')];
  }
  const session = await ask('session', { id: id.trim() });
  const { connection, ephemerals, watches } = session;
  const none = session.hidden + session.unchecked > 0 ? 'None that can be shown.' : 'None.';
  const unconnected = session.unanswered.length ? 'no known connection' : 'disconnected';
  const state = connection ? badge('good', 'connected') : badge('warn', unconnected);
  return [
    element('div', { class: 'heading' }, element('h1', {}, code(session.id)), session.isLive ? state : badge('bad', 'ended')),
    gaps(session),
    session.hidden > 0 && notice('plain', `ACLs hide ${count(session.hidden, 'path')} of this session from you.`),
    session.unchecked > 0 && notice('plain',
      `This leaves out ${count(session.unchecked, 'path')} with too many ACLs above them to check. 'signalbox inspect' shows them.`),
    element('div', { class: 'split' },
      element('div', { class: 'page' },
        card(`Ephemeral nodes (${number(ephemerals.length)}${session.hasMoreEphemerals ? ', and more' : ''})`,
          ephemerals.length === 0 ? empty(none) : table(['Path', ''], ephemerals.map((path) => [
            pathLink(path),
            /\d{10}$/.test(path) && link('lock', { path }, 'its queue'),
          ]))),
        card(`Watches (${number(session.watchCount)})`,
          watches.length === 0
            ? empty(connection ? none : 'They are known only while it is connected.')
            : table(['Path', 'Kind'], watches.map(({ path, kind }) => [link('watchers', { path }, code(path)), WATCH_KINDS[kind]])))),
      card('Client', facts([
        ['Timeout', age(session.timeoutMillis)],
        ...(connection ? [
          ['Address', code(connection.address)],
          ['User', users(connection)],
          ['Server', code(connection.server)],
          ['Connected for', age(connection.connectedMillis)],
          ['Last heard', `${age(connection.silentMillis)} ago`],
          ['Requests waiting', number(connection.outstanding)],
        ] : []),
      ]))),
  ];
}

export async function watchersPage(ask, { path }) {
  if (!path) {
    return [empty('Give a path, to see the sessions that a change to it would notify.')];
  }
  const answer = await ask('watchers', { path });
  const describe = (watch) => element('div', {},
    WATCH_KINDS[watch.kind], watch.path !== path && [' on ', pathLink(watch.path)],
    watch.path !== path && watch.kind !== 'RECURSIVE' && dim(', if it is created or deleted'));
  return [
    heading(path, 'watchers'),
    gaps(answer),
    card(`Watched by ${count(answer.count, 'connected session')}`,
      answer.count === 0
        ? empty('A change to it would notify nobody who is connected.')
        : table(['Session', 'Client', 'User', 'Server', 'Watch'], answer.watchers.map(({ session, connection, watches }) => [
          session ? sessionLink(session) : dim('hidden'), code(connection.address), users(connection), code(connection.server), watches.map(describe),
        ])),
      rest(answer.count, answer.watchers.length)),
  ];
}
