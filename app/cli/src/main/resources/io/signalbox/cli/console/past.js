// The pages about the last day: rates, latencies and events, and the slowest requests.
import {
  badge, card, code, count, dim, element, empty, gaps, link, millis, moment, notice, number, numberedPager, pathLink,
  sessionLink, shape, table, users, views,
} from './elements.js';

const SPANS = { 900: '15 minutes', 3600: '1 hour', 21600: '6 hours', 86400: '1 day' };
const [EVENTS, SLOWEST] = [50, 50];
const HOUR_MILLIS = 3_600_000;

/** Points are 10 s apart, and after an hour a minute. A longer gap breaks the line. */
const maxGap = (ageMillis) => (ageMillis < HOUR_MILLIS - 120_000 ? 35_000 : 150_000);

const spanViews = (page, parameters, seconds) => views(Object.entries(SPANS).map(([each, text]) =>
  [text, Number(each) === seconds && !parameters.until, page, { ...(parameters.cause && { cause: parameters.cause }), seconds: each }]));

/** The least of 1, 2, 4, 6, 8 and 10 times a power of ten that is no lower than the value. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].find((step) => step * power >= value) * power;
}

/** Each series is its name, its classes, and its field of a point. */
function chart(title, format, series, points, nowMillis, seconds) {
  const [left, right, top, bottom] = [52, 592, 10, 140];
  const highest = roundUp(Math.max(2, ...series.flatMap(([, , field]) => points.map((point) => point[field]))));
  const x = (at) => (right - ((nowMillis - at) / 1000 / seconds) * (right - left)).toFixed(1);
  const y = (value) => bottom - (value / highest) * (bottom - top);
  const line = (field) => points.map((point, i) => {
    const follows = i > 0 && point.atMillis - points[i - 1].atMillis < maxGap(nowMillis - point.atMillis);
    return `${follows ? 'L' : 'M'}${x(point.atMillis)} ${y(point[field]).toFixed(1)}h0`;
  }).join('');
  return card(
    [title, element('span', { class: 'legend' }, series.map(([name, style]) => element('span', { class: style }, name)))],
    shape('svg', { class: 'chart', viewBox: '0 0 604 164', role: 'img', 'aria-label': title },
      [0, 0.5, 1].flatMap((share) => {
        const at = nowMillis - (1 - share) * seconds * 1000;
        return [
          shape('line', { x1: left, x2: right, y1: y(share * highest), y2: y(share * highest) }),
          shape('text', { x: left - 8, y: y(share * highest) + 4, 'text-anchor': 'end' }, format(share * highest)),
          shape('text', { x: x(at), y: bottom + 18, 'text-anchor': ['start', 'middle', 'end'][2 * share] }, `${moment(at).slice(11, 16)} UTC`),
        ];
      }),
      series.map(([, style, field]) => shape('path', { class: style, d: line(field) }))));
}

export const charts = (...data) => element('div', { class: 'pair' },
  chart('Requests a second', number, [['writes', 'writes', 'writes'], ['reads', 'reads', 'reads']], ...data),
  chart('Latency in ms', (value) => +value.toFixed(2), [
    ['write p99', 'writes', 'writeP99'], ['write p50', 'writes median', 'writeP50'],
    ['read p99', 'reads', 'readP99'], ['read p50', 'reads median', 'readP50'],
  ], ...data));

/** From a minute before that moment until half a minute after it. */
const slowLink = (atMillis, text) => link('slow', { seconds: 90, until: Math.ceil(atMillis / 1000) + 30 }, text);

export async function pastPage(ask, parameters) {
  const seconds = Number(parameters.seconds) || 3600;
  const skip = Number(parameters.skip ?? 0);
  const { nowMillis, points, events } = await ask('past', { seconds });
  const p99 = (point) => Math.max(point.writeP99, point.readP99);
  const worst = points.reduce((one, other) => (p99(other) > p99(one) ? other : one), points[0]);
  return [
    element('div', { class: 'heading' }, spanViews('past', parameters, seconds)),
    charts(points, nowMillis, seconds),
    element('p', { class: 'dim' }, worst
      ? [`This goes back to ${moment(points[0].atMillis)}. `,
        p99(worst) > 0 && [`The worst p99 was ${millis(p99(worst))}, at `, slowLink(worst.atMillis, moment(worst.atMillis)), '.']]
      : 'Nothing has been recorded in that time. The servers record once in 10 s.'),
    card(count(events.length, 'event'),
      numberedPager('past', parameters, 'skip', EVENTS, events.length),
      events.length === 0 ? empty('Nothing has changed.') : table(['Seen at', 'Event'],
        events.toReversed().slice(skip, skip + EVENTS).map(({ atMillis, tone, text }) => [
          slowLink(atMillis, moment(atMillis)), element('span', { class: `event ${tone}` }, text),
        ]))),
  ];
}

export async function slowPage(ask, parameters) {
  const seconds = Number(parameters.seconds) || 3600;
  const { cause = '', until, skip } = parameters;
  const answer = await ask('slow', { ...parameters, seconds });
  const causes = Object.entries(answer.counts).map(([name, total]) => [name.toLowerCase(), total]).sort((a, b) => b[1] - a[1]);
  const all = causes.reduce((sum, [, total]) => sum + total, 0);
  const span = { seconds, ...(until && { until }) };
  const stages = (request) => Object.entries(request.stages).filter(([, took]) => 20 * took >= request.millis)
    .map(([stage, took]) => `${stage.toLowerCase()} ${millis(took)}`).join(', ');
  const path = (text) => (text.startsWith('/') ? pathLink(text) : code(text));
  const row = (request) => [
    millis(request.millis),
    [badge('warn', request.cause.toLowerCase()), element('div', { class: 'reason' }, request.reason, element('div', {}, stages(request)))],
    [element('div', {}, request.operation, request.result !== 'ok' && dim(` ${request.result}`)),
      request.path === undefined ? badge('plain', 'path hidden') : path(request.path)],
    [element('div', {}, request.session ? sessionLink(request.session) : dim('session ended, or hidden')), code(request.client), request.users.length > 0 && users({ ids: request.users })],
    [element('div', {}, moment(request.atMillis)), code(request.server)],
  ];
  return [
    element('div', { class: 'heading' },
      spanViews('slow', parameters, seconds),
      views([['All causes', !cause, 'slow', span],
        ...causes.map(([name, total]) => [`${name} (${number(total)})`, name === cause, 'slow', { ...span, cause: name }])])),
    gaps(answer),
    answer.thresholdMillis === 0 && notice('plain', 'No server that answered notes slow requests. See the setting log.slow-request.'),
    card(`${count(cause ? answer.counts[cause.toUpperCase()] ?? 0 : all, 'request')} took ${answer.thresholdMillis ? `over ${answer.thresholdMillis} ms` : 'long'}${until ? ` from ${moment((until - seconds) * 1000)} to ${moment(until * 1000)}` : ''}`,
      numberedPager('slow', parameters, 'skip', SLOWEST, answer.kept),
      answer.requests.length === 0
        ? !skip && empty('None is on record. A server forgets its slow requests when it restarts, but its log has them.')
        : table(['>Took', 'Why', 'Request', 'Client', 'Ended, and where'], answer.requests.map(row)),
      !cause && all > answer.kept && element('p', { class: 'note plain' }, 'Only the slowest of each minute and cause are kept.')),
  ];
}
