// The pages about one thing: a node, a lock, a session, and the sessions that watch a path or fit a search.
import {
  age, badge, card, code, count, dim, element, empty, facts, gaps, hashOf, heading, link, moment, notice, number,
  numberedPager, pager, pathLink, sessionLink, table, users,
} from './elements.js';

const WATCH_KINDS = { DATA: 'data', CHILDREN: 'children', PERSISTENT: 'persistent', RECURSIVE: 'recursive' };

/** The sizes of the servers' pages. */
const [EPHEMERALS, LISTED] = [500, 200];

/** A session's page reads the names of all its ephemerals, so with more than this it does not refresh. */
const MAX_REFRESHED = 10_000;

const SHOWN_BYTES = 4096;

const NOT_FOUND = 404;

/** By the parameters of a visit, where its page of children begins. */
const places = new WeakMap();

const nameOf = (path) => path.slice(path.lastIndexOf('/') + 1);

const asFarAsAsked = ({ unanswered }) => (unanswered.length ? ', on the servers that could be asked' : '');

/** For a list of connections, whose page begins after a client's address. */
const connectionPager = (page, parameters, { count: total, earlier: before }, rows) =>
  pager(page, { before, shown: rows.length, total }, {
    first: { ...parameters, after: '' },
    next: rows.length > 0 && before + rows.length < total && { ...parameters, after: rows.at(-1).connection.address },
  });

const childOf = (path, name) => `${path === '/' ? '' : path}/${name}`;

/** Where the page of children is, the ways to its neighbours, and a way to any name. */
async function paging(ask, parameters, { path, stat, children, next }) {
  if (!parameters.after && next === undefined) return false;
  // This reads all the names before the page, so it is asked once for each visit.
  if (parameters.after && !places.has(parameters)) {
    const place = await ask('place', { path, name: children[0]?.name ?? `${parameters.after} ` });
    places.set(parameters, { ...place, total: stat.children });
  }
  const { before = 0, previous, total = stat.children } = places.get(parameters) ?? {};
  const shown = total === stat.children ? `${number(before + 1)} to ${number(before + children.length)}` : number(children.length);
  const input = element('input', { name: 'name', 'aria-label': 'Go to a name', placeholder: 'Go to a name', spellcheck: 'false' });
  const form = element('form', { class: 'paging' },
    input,
    dim(children.length === 0 ? '' : `${shown} of ${number(stat.children)}`),
    previous !== undefined && [link('tree', { path }, 'First page'), link('tree', { path, after: previous }, '← Previous page')],
    next !== undefined && link('tree', { path, after: next }, 'Next page →'));
  input.oninput = () => input.setCustomValidity('');
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      location.hash = hashOf('tree', { path, after: (await ask('place', { path, name: input.value })).page });
    } catch (failure) {
      input.setCustomValidity(failure.message);
      input.reportValidity();
    }
  };
  return form;
}

export async function treePage(ask, parameters) {
  const { after = '' } = parameters;
  const node = await ask('node', { path: parameters.path, after });
  const { path, stat, acl, data, children } = node;
  const row = ({ name, stat: child }) => (child
    ? [pathLink(childOf(path, name), name), child.owner ? sessionLink(child.owner) : '',
      number(child.children), number(child.bytes), dim(child.modified ? `${age(Math.max(0, Date.now() - child.modified))} ago` : '–')]
    : [code(name), badge('plain', 'hidden by its ACL'), '', '', '']);
  return [
    heading(path, 'tree'),
    element('div', { class: 'split' },
      card(`Children (${number(stat.children)})`,
        await paging(ask, parameters, node),
        children.length === 0
          ? empty(after ? 'It has no more.' : 'It has none.')
          : table(['Name', 'Ephemeral owner', '>Children', '>Bytes', '>Modified'], children.map(row))),
      element('div', { class: 'page' },
        card(`Data (${count(stat.bytes, 'byte')}${data.isText ? '' : ', in hexadecimal'})`,
          stat.bytes === 0 ? empty('It has none.') : element('pre', { class: 'data' }, data.shown, data.isCut && dim(' …')),
          data.isCut && element('p', { class: 'note plain' },
            `These are the first ${number(SHOWN_BYTES)}. 'signalbox tree get' prints them all.`)),
        card('Stat', facts([
          stat.owner && ['Owner', sessionLink(stat.owner)],
          ['Created', stat.created ? moment(stat.created) : dim('not recorded')],
          ['Modified', stat.modified ? moment(stat.modified) : dim('not recorded')],
          ['Version', number(stat.version)],
          ['czxid', code(stat.czxid)],
          ['mzxid', code(stat.mzxid)],
          ['ACL', acl.map((entry) => element('div', {}, code(entry)))],
        ])))),
  ];
}

export async function lockPage(ask, { path, skip = 0 }) {
  if (!path) {
    return [empty('Give the path of a lock or an election, or find it in the tree, to see who holds it and who waits.')];
  }
  const lock = await ask('lock', { path, skip });
  const holders = lock.contenders.filter((each) => each.holds);
  const waiters = lock.contenders.filter((each) => !each.holds);
  const session = (each) => {
    if (each.ageMillis === undefined) return badge('plain', 'hidden by its ACL');
    return each.session ? sessionLink(each.session) : badge('warn', 'not ephemeral: never released');
  };
  const client = (each) => {
    if (each.isEnding) return badge('bad', 'evicted or ended');
    if (each.connection) return code(each.connection.address);
    return each.session ? badge('warn', lock.unanswered.length ? 'unknown' : 'disconnected') : '';
  };
  const row = (each, place) => [
    each.holds ? badge(each.isEnding ? 'warn' : 'good', 'holds') : badge('plain', `waiter ${Number(skip) + place - lock.holders + 1}`),
    session(each), client(each), users(each.connection), each.connection ? code(each.connection.server) : '',
    each.ageMillis === undefined ? '' : age(each.ageMillis), pathLink(each.path, nameOf(each.path)),
  ];
  return [
    heading(lock.path, 'lock'),
    gaps(lock),
    lock.isGuess && notice('plain', "No known recipe names its nodes so. If they are a lock's or an election's, this is its order."),
    card(lock.count === 0 ? 'Free' : `${count(lock.holders, 'holder')} and ${count(lock.count - lock.holders, 'waiter')}`,
      numberedPager('lock', { path, skip }, 'skip', LISTED, lock.count),
      lock.count === 0
        ? empty('Nobody holds it: it has no children.')
        : table(['State', 'Session', 'Client', 'User', 'Server', '>Since it asked', 'Node'], [...holders, ...waiters].map(row))),
  ];
}

export async function sessionsPage(ask, { search, after = '' }, finish) {
  const typed = search.trim().toLowerCase();
  if (/^0x[0-9a-f]+$/.test(typed)) return sessionPage(ask, { id: typed }, finish);
  // Without its 0x an id may be decimal or hexadecimal, or it may be a user's name after all.
  for (const id of [/^-?\d{10,19}$/.test(typed) && typed, /^[0-9a-f]{10,16}$/.test(typed) && `0x${typed}`].filter(Boolean)) {
    try {
      return await sessionPage(ask, { id }, finish);
    } catch (failure) {
      if (failure.status !== NOT_FOUND) throw failure;
    }
  }
  const found = await ask('sessions', { search, after });
  return [
    gaps(found),
    card(count(found.count, 'connected session'),
      connectionPager('sessions', { search }, found, found.sessions),
      found.count === 0
        ? empty(`${search ? 'No connected client has such an address or user' : 'No client is connected'}${asFarAsAsked(found)}.`)
        : table(['Session', 'Client', 'User', 'Server', '>Connected for', '>Watches', '>Waiting'],
          found.sessions.map(({ session, watchCount, connection }) => [
            sessionLink(session), code(connection.address), users(connection), code(connection.server),
            age(connection.connectedMillis), number(watchCount), number(connection.outstanding),
          ]))),
  ];
}

export async function sessionPage(ask, parameters, finish) {
  const { id } = parameters;
  if (!id) {
    return sessionsPage(ask, { search: '' });
  }
  const session = await ask('session', { ...parameters, id: id.trim() });
  const isLarge = (session.ephemeralCount ?? Infinity) > MAX_REFRESHED;
  if (isLarge) finish();
  const { connection, ephemerals, watches } = session;
  const none = session.hidden + session.unchecked > 0 ? 'None that can be shown.' : 'None.';
  const unconnected = session.unanswered.length ? 'no known connection' : 'disconnected';
  const reach = connection ? badge('good', 'connected') : badge('warn', unconnected);
  const state = session.isEvicted ? badge('bad', 'evicted, and left to expire') : reach;
  return [
    element('div', { class: 'heading' }, element('h1', {}, code(session.id)), session.isLive ? state : badge('bad', 'ended')),
    gaps(session),
    isLarge && notice('plain', `This is as of ${moment(Date.now())}. It owns so much that this page does not refresh.`),
    session.hidden > 0 && notice('plain', `ACLs hide ${count(session.hidden, 'path')} of this session from you.`),
    session.unchecked > 0 && notice('plain',
      `This leaves out ${count(session.unchecked, 'path')} with too many ACLs above them to check. 'signalbox inspect' shows them.`),
    element('div', { class: 'split' },
      element('div', { class: 'page' },
        card(`Ephemeral nodes (${session.ephemeralCount === undefined ? 'too many to count' : number(session.ephemeralCount)})`,
          numberedPager('session', parameters, 'ephemerals', EPHEMERALS, session.ephemeralCount, session.hasMoreEphemerals),
          ephemerals.length === 0 ? empty(none) : table(['Path', ''], ephemerals.map((path) => [
            pathLink(path),
            /\d{10}$/.test(path) && link('lock', { path }, 'its queue'),
          ]))),
        card(`Watches (${number(session.watchCount)})`,
          numberedPager('session', parameters, 'watches', LISTED, session.watchCount),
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

export async function watchersPage(ask, { path, after = '' }) {
  if (!path) {
    return [empty('Give a path, to see the sessions that a change to it would notify.')];
  }
  const answer = await ask('watchers', { path, after });
  const describe = (watch) => element('div', {},
    WATCH_KINDS[watch.kind], watch.path !== answer.path && [' on ', pathLink(watch.path)],
    watch.path !== answer.path && watch.kind !== 'RECURSIVE' && dim(', if it is created or deleted'));
  return [
    heading(path, 'watchers'),
    gaps(answer),
    card(`Watched by ${answer.unanswered.length ? 'at least ' : ''}${count(answer.count, 'connected session')}`,
      connectionPager('watchers', { path }, answer, answer.watchers),
      answer.count === 0
        ? empty(answer.unanswered.length
          ? 'Nobody watches it on the servers that could be asked. Clients of the others may.'
          : 'A change to it would notify nobody who is connected.')
        : table(['Session', 'Client', 'User', 'Server', 'Watch'], answer.watchers.map(({ session, connection, watches }) => [
          sessionLink(session), code(connection.address), users(connection), code(connection.server), watches.map(describe),
        ]))),
  ];
}
