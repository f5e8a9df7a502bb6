// Draws a grid on a canvas. Every colour has a second cue: a width, a shape or a dash.
const INK = "#1b2430", FAINT = "#e3e7ec", BLUE = "#0b5cad", ORANGE = "#c44e00";
const DIRECTIONS = ["east", "south", "west", "north"];
const STEPS = [[1, 0], [0, 1], [-1, 0], [0, -1]];
const CANVAS_PIXELS = 1600, LANE = 0.13;

class Grid {
  constructor({rows, columns, wrap}) {
    Object.assign(this, {rows, columns, wrap, size: rows * columns});
    this.cell = CANVAS_PIXELS / Math.max(rows, columns, 4);
    this.unit = Math.min(this.cell, 130);
    this.canvas = Object.assign(document.createElement("canvas"), {
      className: "grid", role: "img", width: CANVAS_PIXELS, height: Math.ceil(rows * this.cell)});
    this.pen = this.canvas.getContext("2d");
    this.neighbours = Array.from({length: this.size}, (_, node) =>
      STEPS.map(step => this.beyond(node, step)));
  }

  // Magnifies by `zoom`, with `middle` as near the middle of the canvas as the grid's edges allow.
  look(zoom, middle) {
    const sides = [this.canvas.width, this.canvas.height];
    this.zoom = Math.max(1, Math.min(zoom, Math.max(this.rows, this.columns) / 2));
    const halves = sides.map(side => side / this.zoom / 2);
    this.middle = middle.map((at, axis) =>
      Math.max(halves[axis], Math.min(at, sides[axis] - halves[axis])));
    this.corner = this.middle.map((at, axis) => at - halves[axis]);
    this.pen.setTransform(this.zoom, 0, 0, this.zoom, ...this.corner.map(at => -at * this.zoom));
    this.redraw();
  }

  // Calls `redraw` now, and after each zoom or drag.
  onLook(redraw) {
    this.redraw = redraw;
    this.canvas.ondblclick = event => this.look(2 * this.zoom, this.pointAt(event));
    this.canvas.onpointermove = event => {
      if (event.buttons !== 1 || this.zoom === 1) return;
      const moved = [event.movementX, event.movementY];
      this.look(this.zoom, this.middle.map((at, axis) => at - moved[axis] * this.perPixel()));
    };
    this.look(1, [0, 0]);
  }

  perPixel() { return CANVAS_PIXELS / this.canvas.clientWidth / this.zoom; }
  pointAt({offsetX, offsetY}) {
    return [offsetX, offsetY].map((at, axis) => this.corner[axis] + at * this.perPixel());
  }

  describeView() {
    const span = axis => `${Math.round(this.corner[axis] / this.cell)} to ` +
      `${Math.round((2 * this.middle[axis] - this.corner[axis]) / this.cell) - 1}`;
    return `Rows ${span(1)}, columns ${span(0)}`;
  }

  place(node) { return [node % this.columns, Math.floor(node / this.columns)]; }
  centre(node) { return this.place(node).map(at => (at + 0.5) * this.cell); }
  describe(node) { return `node ${node} at (${this.place(node).reverse()})`; }

  neighbour(node, direction) { return this.neighbours[node][direction]; }

  beyond(node, step) {
    const sides = [this.columns, this.rows];
    const at = this.place(node).map((from, axis) => from + step[axis]);
    const inside = (to, axis) => (to >= 0 && to < sides[axis]) || (this.wrap && sides[axis] > 2);
    if (!at.every(inside)) return null;
    const [column, row] = at.map((to, axis) => (to + sides[axis]) % sides[axis]);
    return row * this.columns + column;
  }

  // A point `along` cells from a node, in the lane of the link that leads in `direction`.
  lane(node, direction, along, aside = LANE) {
    const [x, y] = this.centre(node), [dx, dy] = STEPS[direction];
    return [x + dx * along * this.cell - dy * aside * this.unit,
            y + dy * along * this.cell + dx * aside * this.unit];
  }

  stroke(points, colour, width, dash = []) {
    const pen = this.pen;
    Object.assign(pen, {strokeStyle: colour, lineWidth: Math.max(1.5 / this.zoom, width * this.unit)});
    pen.setLineDash(dash.map(length => length * this.unit));
    pen.beginPath();
    points.forEach(point => pen.lineTo(...point));
    pen.stroke();
  }

  fill(points, colour) {
    this.pen.fillStyle = colour;
    this.pen.beginPath();
    points.forEach(point => this.pen.lineTo(...point));
    this.pen.fill();
  }

  // In two halves, so that a wrap link leaves by one edge and comes in by the other.
  link(node, direction, colour, width, dash) {
    const next = this.neighbour(node, direction);
    for (const [from, along] of [[node, 0.5], [next, -0.5]]) {
      const ends = [0, along].map(at => this.lane(from, direction, at));
      this.stroke(ends, colour, width, dash);
    }
  }

  arrowhead(node, direction, colour, scale) {
    const at = (back, aside) =>
      this.lane(node, direction, -(0.08 + back * scale) * this.unit / this.cell, LANE + aside * scale);
    this.fill([at(0, 0), at(0.4, 0.2), at(0.4, -0.2)], colour);
  }

  diamond([x, y], radius, colour) {
    const reach = radius * this.unit;
    this.fill(STEPS.map(([dx, dy]) => [x + dx * reach, y + dy * reach]), colour);
  }

  dot(node, radius, colour) {
    this.pen.fillStyle = colour;
    this.pen.beginPath();
    this.pen.arc(...this.centre(node), radius * this.unit, 0, 2 * Math.PI);
    this.pen.fill();
  }

  clear() {
    const {rows, columns, cell} = this;
    const span = side => this.wrap && side > 2 ? [0, side * cell] : [cell / 2, (side - 0.5) * cell];
    this.pen.clearRect(0, 0, this.canvas.width, this.canvas.height);
    for (let row = 0; row < rows; row++) {
      this.stroke(span(columns).map(x => [x, (row + 0.5) * cell]), FAINT, 0);
    }
    for (let column = 0; column < columns; column++) {
      this.stroke(span(rows).map(y => [(column + 0.5) * cell, y]), FAINT, 0);
    }
  }

  // Damage must stand out however large the grid is, so it has a least size.
  drawNodes({dead, cut}) {
    for (let node = 0; node < this.size; node++) this.dot(node, 0.07, "#7d8896");
    const reach = Math.max(0.3 * this.unit, 13 / this.zoom), width = 0.35 * reach / this.unit;
    for (const node of dead) {
      const [x, y] = this.centre(node);
      this.dot(node, 1.5 * reach / this.unit, "#fff");
      for (const lean of [reach, -reach]) {
        this.stroke([[x - reach, y - lean], [x + reach, y + lean]], INK, width);
      }
    }
    for (const [from, to] of cut) {
      const direction = STEPS.findIndex((_, way) => this.neighbour(from, way) === to);
      const [x, y] = this.lane(from, direction, 0.5, 0);
      for (const [shift, colour, share] of [[0, "#fff", 4], [-0.4, INK, 0.8], [0.4, INK, 0.8]]) {
        const middle = x + shift * reach;
        this.stroke([[middle - reach / 2, y + reach], [middle + reach / 2, y - reach]], colour,
                    share * width);
      }
    }
  }

  // `explain` gives the lines to show for the node under the pointer.
  onHover(explain) {
    const tip = document.getElementById("tip");
    this.canvas.onmouseleave = () => { tip.hidden = true; };
    this.canvas.onmousemove = event => {
      const [column, row] = this.pointAt(event).map(at => Math.floor(at / this.cell));
      tip.hidden = column < 0 || row < 0 || column >= this.columns || row >= this.rows;
      if (tip.hidden) return;
      const node = row * this.columns + column;
      tip.textContent = [this.describe(node), ...explain(node)].join("\n");
      tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
      tip.style.top = `${event.clientY + 14}px`;
    };
  }
}

// One hue, from light to dark, so that it reads in grey too.
function loadColour(share) { return `hsl(212 ${55 + 25 * share}% ${80 - 62 * share}%)`; }

function drawLoads(grid, links, map, most) {
  grid.clear();
  for (const {node, direction, bytes} of [...links].sort((a, b) => a.bytes - b.bytes)) {
    const share = bytes / most;
    grid.link(node, direction, loadColour(share), 0.04 + 0.2 * share);
  }
  grid.drawNodes(map);
  for (const {node, direction, conflicts} of links) {
    if (conflicts > 0) grid.diamond(grid.lane(node, direction, 0.5), 0.15, ORANGE);
  }
}

function* hopsOf(grid, flow) {
  let node = flow.from;
  for (const letter of flow.route) {
    const direction = "ESWN".indexOf(letter);
    yield [node, direction];
    node = grid.neighbour(node, direction);
  }
}

// The bytes and the sending ports of each link that the flows take, by 4 * node + direction.
function linksOf(grid, flows) {
  const links = new Map();
  for (const flow of flows) {
    for (const [node, direction] of hopsOf(grid, flow)) {
      const link = links.get(4 * node + direction) ?? {node, direction, bytes: 0, ports: new Set()};
      link.bytes += flow.bytes;
      link.ports.add(flow.relayed ? node : flow.from);
      links.set(4 * node + direction, link);
    }
  }
  return [...links.values()];
}

// A stage of null stands for all. Returns its flows, and the most senders that it puts on a link.
function drawStage(grid, schedule, stage) {
  const flows = schedule.flows.filter(flow => stage === null || flow.stage === stage);
  const links = linksOf(grid, flows), busiest = largest(links.map(link => link.bytes));
  grid.clear();
  for (const {node, direction} of linksOf(grid, schedule.flows.filter(flow => flow.stage < stage))) {
    grid.link(node, direction, "#b4bdc9", 0.07);
  }
  for (const {node, direction, bytes} of links) {
    grid.link(node, direction, BLUE, 0.02 + 0.13 * bytes / busiest);
  }
  const heaviest = largest(flows.map(flow => flow.bytes));
  for (const flow of flows) {
    const hops = [...hopsOf(grid, flow)];
    for (const [node, direction] of flow.detour ? hops : []) {
      grid.link(node, direction, "#fff", 0.2);
      grid.link(node, direction, ORANGE, 0.2, [0.17, 0.08]);
    }
    grid.arrowhead(flow.to, hops.at(-1)[1], flow.detour ? ORANGE : BLUE,
                   0.55 + 0.45 * flow.bytes / heaviest);
  }
  grid.drawNodes(schedule.map);
  if (schedule.root !== null) {
    for (const ring of [[0.36, INK], [0.22, "#fff"], [0.12, INK]]) grid.dot(schedule.root, ...ring);
  }
  return {flows, most: largest(links.map(link => link.ports.size))};
}
