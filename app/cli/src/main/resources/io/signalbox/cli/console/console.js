// Chooses the page, logs the viewer in, and keeps the page fresh. A page is a function that asks its
// questions and returns its elements. Where one is in the console is in the URL, after the '#'.
import { age, card, element, hashOf, notice, update } from './elements.js';
import { limitsPage, sizesPage, topPage } from './load.js';
import { overviewPage } from './overview.js';
import { pastPage, slowPage } from './past.js';
import { lockPage, sessionPage, sessionsPage, treePage, watchersPage } from './pages.js';

const REFRESH_MILLIS = 2000;
const PATIENCE_MILLIS = 12000;
/** A page that is older than this says so. A question may wait two seconds for a dead node. */
const STALE_MILLIS = 5000;
const UNAUTHORIZED = 401;
const FORBIDDEN = 403;

const PAGES = {
  '': { show: overviewPage },
  past: { show: pastPage },
  slow: { show: slowPage },
  top: { show: topPage },
  limits: { show: limitsPage },
  du: { show: sizesPage, field: 'path', label: 'Path', usual: '/' },
  tree: { show: treePage, field: 'path', label: 'Path', usual: '/' },
  lock: { show: lockPage, field: 'path', label: 'Lock', hint: "A lock's or an election's path" },
  sessions: { show: sessionsPage, field: 'search', label: 'Search', hint: 'An address, a subnet, a user or a session id' },
  session: { show: sessionPage, within: 'sessions' },
  watchers: { show: watchersPage, field: 'path', label: 'Path', hint: 'Any path, even of a node to come' },
};

const main = document.querySelector('main');
const staleness = document.querySelector('#staleness');
const account = document.querySelector('#account');

/** By this a server knows a viewer who was logged in before others at their address were shut out. */
const tab = crypto.getRandomValues(new Uint32Array(4)).join('-');

/** Counts changes of page, so that an answer to an earlier page is dropped. */
let visit = 0;

/** When the answers on the page came, if it has any. */
let shownAt;

/** Why they are not newer, if the last question failed. */
let trouble;

let clusterName;

/** Names the present entry of the browser's history, once its page has been scrolled to where it was. */
let scrolledEntry;

/** The number of the card whose pager was last used. */
let pagedCard;

/** The login lasts as long as the tab, and no other tab or site can use it. */
async function ask(question, parameters = {}, login = sessionStorage.getItem('login')) {
  const response = await fetch(`api/${question}?${new URLSearchParams(parameters)}`, {
    headers: { 'X-Requested-With': 'console', ...(login && { Authorization: login, 'X-Console-Tab': tab }) },
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  }).catch(() => {
    throw new Error('this server does not answer. Any other has the same console');
  });
  const body = await response.json().catch(() => ({ error: `the answer was ${response.status}` }));
  if (body.error) {
    throw Object.assign(new Error(body.error), { status: response.status });
  }
  return body;
}

function sentence(failure) {
  return `${failure.message[0].toUpperCase()}${failure.message.slice(1)}.`;
}

/** One who may also look without a login can go back to that. */
function showLogin(isOptional) {
  visit++;
  scrolledEntry = undefined;
  noteShown(undefined);
  sessionStorage.removeItem('login');
  account.hidden = true;
  showTitle('Log in');
  const user = element('input', { name: 'user', autocomplete: 'username', required: '' });
  const password = element('input', { name: 'password', type: 'password', autocomplete: 'current-password' });
  const complaint = element('div', { role: 'alert' });
  const cancel = Object.assign(element('button', { type: 'button' }, 'Cancel'), { onclick: route });
  const form = element('form', { class: 'login' },
    element('p', {}, 'You will see what the ACLs let this user read.'),
    element('label', {}, 'User', user),
    element('label', {}, 'Password', password),
    element('button', { class: 'primary' }, 'Log in'),
    isOptional && cancel,
    complaint);
  form.onsubmit = async (event) => {
    event.preventDefault();
    const bytes = new TextEncoder().encode(`${user.value}:${password.value}`);
    const login = `Basic ${btoa(String.fromCharCode(...bytes))}`;
    try {
      await ask('hello', {}, login);
      sessionStorage.setItem('login', login);
      route();
    } catch (failure) {
      complaint.replaceChildren(notice('bad', sentence(failure)));
    }
  };
  main.replaceChildren(element('div', { class: 'narrow' }, card('Log in', form)));
  user.focus();
}

async function greet() {
  const { cluster, version, user } = await ask('hello');
  clusterName = cluster;
  document.querySelector('#cluster').textContent = cluster;
  document.querySelector('footer').textContent = `Signalbox ${version}. The console only reads.`;
  account.hidden = false;
  account.textContent = user ? `Log out ${user}` : 'Log in';
  account.onclick = user ? () => { sessionStorage.removeItem('login'); route(); } : () => showLogin(true);
}

function showTitle(...parts) {
  document.title = [...parts, clusterName, 'Signalbox'].filter(Boolean).join(' · ');
}

/** Shows a page, and afresh if it is the present one. */
function go(hash) {
  if (hash === location.hash) route();
  else location.hash = hash;
}

/** A browser would restore the scroll before the answers have come, while the page is still short. */
function restoreScroll() {
  if (!history.state) history.replaceState(`scroll ${Math.random()}`, '');
  scrolledEntry = history.state;
  const saved = sessionStorage.getItem(scrolledEntry);
  // Another page of a list begins at that list, which may be far down.
  const list = saved === null && [...main.querySelectorAll('.card')][pagedCard];
  pagedCard = undefined;
  scrollTo(0, list ? list.getBoundingClientRect().top + scrollY - 14 : Number(saved));
}

function searchForm(name, page, value) {
  const input = element('input', {
    name: page.field, value, placeholder: page.hint ?? '', spellcheck: 'false', autocomplete: 'off',
  });
  const form = element('form', { class: 'search' },
    element('label', {}, page.label, input), element('button', { class: 'primary' }, 'Show'));
  form.onsubmit = (event) => {
    event.preventDefault();
    go(hashOf(name, { [page.field]: input.value }));
  };
  return form;
}

function noteShown(at) {
  shownAt = at;
  trouble = undefined;
  showStaleness();
}

function showStaleness() {
  const isStale = shownAt !== undefined && (trouble !== undefined || Date.now() - shownAt > STALE_MILLIS);
  main.classList.toggle('stale', isStale);
  staleness.hidden = !isStale;
  staleness.querySelector('.why').textContent = trouble ?? 'This server does not answer.';
  staleness.querySelector('.age').textContent = isStale ? age(Date.now() - shownAt) : '';
}

async function route() {
  const thisVisit = ++visit;
  scrolledEntry = undefined;
  noteShown(undefined);
  const [, name = '', query = ''] = location.hash.match(/^#\/(\w*)\??(.*)$/) ?? [];
  const page = Object.hasOwn(PAGES, name) ? PAGES[name] : PAGES[''];
  const parameters = Object.fromEntries(new URLSearchParams(query));
  const content = element('div', { class: 'page' }, element('p', { class: 'empty' }, 'Asking…'));
  let focused = main.contains(document.activeElement) && document.activeElement.name;
  const refocus = () => {
    const input = [...main.querySelectorAll('input')].find((each) => each.name === focused);
    input?.focus({ preventScroll: true });
    input?.setSelectionRange(input.value.length, input.value.length);
    focused = !input && focused;
  };
  document.querySelectorAll('nav a').forEach((link) => link.classList.toggle('here', link.dataset.page === (page.within ?? name)));
  if (page.field) {
    parameters[page.field] ||= page.usual ?? '';
    main.replaceChildren(searchForm(name, page, parameters[page.field]), content);
  } else {
    main.replaceChildren(content);
  }
  refocus();
  const title = [parameters[page.field] || parameters.id || parameters.path, document.querySelector('nav .here')?.textContent ?? 'Overview'];
  showTitle(...title);
  for (let greeted = false, isFinal = false; thisVisit === visit && !isFinal;) {
    let shown;
    try {
      if (!greeted) {
        await greet();
        greeted = true;
        if (thisVisit === visit) showTitle(...title);
      }
      shown = await page.show(ask, parameters, () => { isFinal = true; });
    } catch (failure) {
      if (failure.status === UNAUTHORIZED && thisVisit === visit) {
        showLogin(sessionStorage.getItem('login') !== null);
      }
      // The last answer stays, with its age, unless the viewer may no longer see it.
      if (thisVisit === visit && (shownAt === undefined || failure.status === FORBIDDEN)) {
        update(content, [notice('bad', sentence(failure))]);
        noteShown(undefined);
      } else if (thisVisit === visit) {
        trouble = sentence(failure);
        showStaleness();
      }
    }
    if (shown && thisVisit === visit) {
      // A part that is absent keeps its place, so that those after it stay as they are.
      update(content, shown.map((part) => part || new Comment()));
      noteShown(isFinal ? undefined : Date.now());
      if (!scrolledEntry) restoreScroll();
      refocus();
      focused = false;
    }
    do {
      await new Promise((wake) => setTimeout(wake, REFRESH_MILLIS));
    } while (document.hidden && thisVisit === visit);
  }
}

history.scrollRestoration = 'manual';
addEventListener('scroll', () => scrolledEntry && sessionStorage.setItem(scrolledEntry, scrollY));
document.querySelectorAll('header a').forEach((link) => {
  link.onclick = () => { if (link.hash === location.hash) route(); };
});
main.addEventListener('click', ({ target }) => {
  pagedCard = [...main.querySelectorAll('.card')].indexOf(target.closest('.paging a')?.closest('.card'));
});
addEventListener('hashchange', route);
document.addEventListener('visibilitychange', showStaleness);
setInterval(showStaleness, 500);
route();
