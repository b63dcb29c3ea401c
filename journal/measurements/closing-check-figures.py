"""Draws the plots of docs/performance.md from closing-check-figures.json. Run it without arguments."""
import json, math, pathlib, statistics
from xml.sax.saxutils import escape

HERE = pathlib.Path(__file__).resolve().parent
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 720, 380, 70, 690, 64, 326
COLOURS = ['#0072b2', '#d55e00', '#009e73']


def scale(axis, start, end):
    """From a value to a coordinate. What is past the last tick is drawn at it."""
    warp = math.log if axis.get('log') else float
    low, high = warp(axis['ticks'][0]), warp(axis['ticks'][-1])
    return lambda value: round(start + (end - start) * min(1, (warp(value) - low) / (high - low)), 1)


def text(x, y, words, anchor='middle', more=''):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" {more}>{escape(words)}</text>'


def line(points, colour, more=''):
    return f'<polyline points="{" ".join(f"{x},{y}" for x, y in points)}" fill="none" stroke="{colour}" {more}/>'


def draw(plot):
    """A series maps each x to its runs. Every run is a dot, and the line joins the medians."""
    x, y = scale(plot['x'], LEFT, RIGHT), scale(plot['y'], BOTTOM, TOP)
    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif" font-size="13">'
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    yield text(LEFT, 22, plot['title'], 'start', 'font-weight="bold"')
    for tick in plot['y']['ticks']:
        yield line([(LEFT, y(tick)), (RIGHT, y(tick))], '#dddddd')
        yield text(LEFT - 8, y(tick) + 4, f'{tick:,}', 'end')
    for tick in plot['x']['ticks']:
        yield text(x(tick), BOTTOM + 18, f'{tick:,}')
    yield text((LEFT + RIGHT) / 2, HEIGHT - 12, plot['x']['label'])
    yield text(0, 0, plot['y']['label'], more=f'transform="translate(18,{(TOP + BOTTOM) / 2}) rotate(-90)"')
    guide = [(x(at), y(value)) for at, value in plot['guide']['points']]
    yield line(guide, '#555555', 'stroke-dasharray="5,4"')
    yield text(guide[-1][0], guide[-1][1] + plot['guide']['labelBelow'], plot['guide']['label'], 'end')
    for index, (name, runs) in enumerate(plot['series'].items()):
        colour, key = COLOURS[index], LEFT + 200 * index
        yield line([(key, 42), (key + 20, 42)], colour, 'stroke-width="3"')
        yield text(key + 26, 46, name, 'start')
        yield line([(x(float(at)), y(statistics.median(values))) for at, values in runs.items()], colour, 'stroke-width="2"')
        for at, values in runs.items():
            yield from (f'<circle cx="{x(float(at))}" cy="{y(value)}" r="3" fill="{colour}"/>' for value in values)
    yield '</svg>'


for file, plot in json.loads((HERE / 'closing-check-figures.json').read_text()).items():
    (HERE / '../../docs/pictures' / file).write_text('\n'.join(draw(plot)) + '\n')
