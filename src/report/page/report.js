// Fills the page. Text from a result only ever becomes text nodes, so it cannot be markup.
function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function scaled(amount, units) {
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(amount, 1)) / 3));
  return `${Number((amount / 1000 ** power).toPrecision(3))} ${units[power]}`;
}
function time(seconds) { return seconds === 0 ? "0" : scaled(seconds * 1e6, ["µs", "ms", "s"]); }
function size(bytes) { return scaled(bytes, ["B", "kB", "MB", "GB", "TB"]); }
function count(number) { return number.toLocaleString("en"); }
function counted(number, noun) { return `${count(number)} ${noun}${number === 1 ? "" : "s"}`; }
function times(ratio) { return Number.isFinite(ratio) ? `${ratio.toPrecision(3)}×` : "–"; }
function largest(values) { return values.reduce((most, value) => Math.max(most, value), 0); }
function quantile(values, share) {
  return [...values].sort((a, b) => a - b)[Math.ceil(share * values.length) - 1] ?? 0;
}
function typicalSeconds(result) { return quantile(result.timesteps.map(one => one.seconds), 0.5); }
function list(lines) { return element("ul", {}, ...lines.map(line => element("li", {}, line))); }

function key(...entries) {
  return element("div", {className: "key"}, ...entries.map(([symbol, colour, meaning]) =>
    element("span", {}, element("b", {style: `color: ${colour}`}, symbol), meaning)));
}
const NOT_MEASURED = "not measured";  // Conflicts and flows, with emulation off.
const DAMAGE_KEY = [["✕", INK, "dead node"], ["//", INK, "cut link"]];

const LEGIBLE_SIDE = 8;

function zoomControls(grid, draw) {
  const showing = element("span", {});
  const button = (label, factor) =>
    element("button", {onclick() { grid.look(grid.zoom * factor, grid.middle); }}, label);
  grid.onLook(() => {
    draw();
    showing.textContent = grid.zoom === 1 ? "The whole grid." : `${grid.describeView()}. Drag to move.`;
  });
  return element("div", {className: "key zoom"},
                 button("Zoom in", 2), button("Zoom out", 0.5), button("Whole grid", 0), showing);
}

function summaryPanel(result) {
  const {timesteps, counts} = result;
  const behind = largest(secondsBehind(result));
  const tile = (value, meaning, bad) =>
    element("div", {className: bad ? "tile bad" : "tile"}, element("b", {}, value), meaning);
  const brief = number => number === null ? NOT_MEASURED :
    number.toLocaleString("en", number < 1e5 ? {} : {notation: "compact"});
  const fault = (number, meaning) => tile(brief(number), meaning, number > 0);
  return [
    element('p', {}, result.description),
    element(
        'div', {className: 'tiles'}, tile(time(typicalSeconds(result)), 'median timestep'),
        tile(times(quantile(timesteps.map(one => one.seconds / one.bound), 0.99)), 'p99 / bound'),
        ...(counts.sent_bytes < counts.plain_bytes ?
                [
                  tile(
                      `${Math.round(100 * counts.sent_bytes / counts.plain_bytes)}%`,
                      'of the bytes sent'),
                  tile(
                      times(quantile(timesteps.map(one => one.seconds / one.sent_bound), 0.99)),
                      'p99 / bound of those')
                ] :
                []),
        fault(counts.link_conflicts, 'link conflicts'),
        tile(brief(counts.max_flows_per_link), 'flows on a link', counts.max_flows_per_link > 1),
        fault(counts.missed_windows, 'missed windows'),
        ...(behind > 0 ? [tile(time(behind), 'most behind the clock')] : []),
        fault(counts.reruns, 'reruns'), fault(counts.wrong_results, 'wrong results'),
        fault(counts.split_outcomes, 'split outcomes'),
        fault(counts.order_violations, 'order violations')),
    list(result.problems)
  ];
}

function linksPanel(result, results) {
  // A shade means the same in both results: so many bytes in one timestep at full size.
  const weight = one => one.scale / Math.max(one.timesteps.length, 1);
  const most = largest(results.flatMap(one => one.links.map(link => link.bytes * weight(one)))) /
    weight(result) || 1;
  const grid = new Grid(result.grid);
  const describe = ({direction, bytes, conflicts, flows}) => `${DIRECTIONS[direction]}: ` +
    `${size(bytes)}, ` + (conflicts === null ? `conflicts ${NOT_MEASURED}` :
                          `${counted(conflicts, "conflict")}, up to ${counted(flows, "flow")}`);
  const zoom = zoomControls(grid, () => drawLoads(grid, result.links, result.damage, most));
  grid.onHover(node => result.links.filter(link => link.node === node).map(describe));
  grid.canvas.ariaLabel = "The grid, with the load on each link";
  const legend = key(["◆", ORANGE, "conflicts"], ...DAMAGE_KEY);
  const ramp = `background: linear-gradient(90deg, ${[0, 0.5, 1].map(loadColour)})`;
  legend.prepend(element("span", {}, "0", element("i", {className: "ramp", style: ramp}), size(most)));
  const busiest = [...result.links].sort((a, b) => b.bytes - a.bytes).slice(0, 1);
  return [grid.canvas, zoom, legend, list(result.bad_links), ...busiest.map(link =>
    element("p", {}, `Busiest: from ${grid.describe(link.node)}, ${describe(link)}`))];
}

function timelinePanel(result, results) {
  if (result.timesteps.length === 0) return [element("p", {}, "No timestep finished.")];
  const canvas = element("canvas", {role: "img", ariaLabel: "The time of each timestep"});
  afterLayout.push(() => drawTimeline(canvas, result, results));
  return [element("div", {className: "chart"}, canvas),
          key(["━", BLUE, "timestep"], ["╌╌", INK, "bound"], ["┈┈", ORANGE, "window"],
              ["─", ORANGE, "behind the clock"], ["▲", ORANGE, "fault"], ["◆", INK, "new map"], ["●", ORANGE, "slow"]),
          list(result.events.map(({at, text}) => `Timestep ${Math.floor(at)}: ${text}`))];
}

function tableRow(tag, ...cells) {
  return element("tr", {}, ...cells.map(cell => element(tag, {}, cell)));
}

function machinesTable(machines) {
  const percent = share => `${Math.round(100 * share)}%`;
  const columns = [["stolen", "steal", percent], ["busy", "busy", percent],
                   ["wait for a core", "run_queue_wait", time], ["port time lost", "port_time_lost", time],
                   ["in", "bytes_in", size], ["out", "bytes_out", size],
                   ["retransmissions", "retransmissions", mean => count(Math.round(mean))],
                   ["longest stall", "longest_stall", time], ["named", "named", count]];
  const row = machine => Object.assign(
    tableRow("td", machine.name, ...columns.map(([, field, show]) => show(machine[field]))),
    {className: machine.named > 0 ? "named" : ""});
  return element("div", {className: "machines"},
    element("table", {}, tableRow("th", "machine", ...columns.map(([title]) => title)),
            ...[...machines].sort((a, b) => b.named - a.named).map(row)));
}

function causesPanel({advice, causes, machines, timesteps}) {
  if (causes === null) return [element("p", {}, "This result is from before causes were sought.")];
  const slow = timesteps.filter(timestep => timestep.causes.length > 0).length;
  const verdict = slow === 0 ? "None was slow." : (advice && `To do: ${advice}. `) +
    `${count(slow)} of ${counted(timesteps.length, "timestep")} missed the window, or took clearly ` +
    "longer than the bound or the median. Each cause has the figures of its slowest timestep.";
  if (machines.length === 0) return [element("p", {}, verdict), list(causes)];
  return [element("p", {}, verdict), list(causes), machinesTable(machines),
          element("p", {}, "Means for a timestep. Waits and lost time are those of the machine's " +
                           "worst node, and the last column counts the timesteps that name it.")];
}

function stepsPanel(result, results) {
  const longest = largest(results.flatMap(one => one.steps.map(step => step.seconds)));
  const bar = ({seconds, bound}) => element("div", {className: "bar", style:
    `width: ${100 * seconds / longest}%; ` +
    `background: linear-gradient(90deg, ${INK} ${100 * bound / seconds}%, #8db8e8 0)`});
  return [element("table", {},
    tableRow("th", "step", "algorithm", "mean", "/ bound", "■ bound, then excess"),
    ...result.steps.map(step => tableRow("td", step.title, step.algorithms.join(", "),
                                         time(step.seconds), times(step.seconds / step.bound), bar(step))))];
}

function describeStage(stage, {flows, most}) {
  const detours = flows.filter(flow => flow.detour).length;
  return `${stage === null ? "All stages" : `Stage ${stage}`}: ${counted(flows.length, "flow")} of ` +
    `up to ${size(largest(flows.map(flow => flow.bytes)))}, up to ${counted(most, "sender")} on a ` +
    `link${detours > 0 ? `, ${counted(detours, "detour")}` : ""}.`;
}

function schedulePanel(result) {
  if (result.schedules.length === 0) return [element("p", {}, "No step moved data.")];
  const grid = new Grid(result.grid), caption = element("p", {ariaLive: "polite"});
  const choice = element("select", {ariaLabel: "Collective and map"},
    ...result.schedules.map(schedule => element("option", {}, schedule.title)));
  const slider = element("input", {type: "range", min: 0, value: 0, ariaLabel: "Stage"});
  let shown = [];
  const show = () => {
    const schedule = result.schedules[choice.selectedIndex];
    const stages = [null, ...new Set(schedule.flows.map(flow => flow.stage))].sort((a, b) => a - b);
    slider.max = stages.length - 1;
    const drawn = drawStage(grid, schedule, stages[slider.value]);
    caption.textContent = describeStage(stages[slider.value], drawn);
    shown = drawn.flows;
  };
  const button = (label, by) => element("button", {onclick() { slider.stepUp(by); show(); }}, label);
  choice.onchange = slider.oninput = show;
  grid.canvas.ariaLabel = "The grid, with the flows of one stage";
  grid.onHover(node => shown.filter(flow => flow.from === node).slice(0, 8).map(
    flow => `sends ${size(flow.bytes)} to node ${flow.to}, ${counted(flow.route.length, "hop")}`));
  const zoom = zoomControls(grid, show);
  // A large grid's arrows cannot be told apart, so it opens on the nodes around the root.
  if (Math.max(grid.rows, grid.columns) > 2 * LEGIBLE_SIDE) {
    grid.look(Math.max(grid.rows, grid.columns) / LEGIBLE_SIDE, grid.centre(result.schedules[0].root ?? 0));
  }
  return [element("div", {className: "controls"}, choice),
          element("div", {className: "controls"}, button("Back", -1), slider, button("Next", 1)),
          grid.canvas, zoom,
          key(["◉", INK, "root"], ["➞", BLUE, "begins now"], ["─", "#8d98a6", "began earlier"],
              ["╍", ORANGE, "detour"], ...DAMAGE_KEY),
          caption];
}

// One sentence: how near the bound the quicker result is, and what the other one costs.
function verdictOn(results) {
  const [quick, slow] = results.filter(result => result.timesteps.length > 0)
                               .sort((a, b) => typicalSeconds(a) - typicalSeconds(b));
  if (!quick) return "No timestep finished.";
  const conflicts = ({counts}) =>
    counts.link_conflicts === null ? "" : `, with ${counted(counts.link_conflicts, "link conflict")}`;
  const ratio = quantile(quick.timesteps.map(one => one.seconds / one.bound), 0.5);
  const first = `A timestep of ${quick.label} takes ${time(typicalSeconds(quick))}, which is ` +
    `${times(ratio)} the least that the links allow${conflicts(quick)}`;
  if (!slow) return `${first}.`;
  const other = slow.algorithms.includes("naive") ?
    "with the naive tree, whose messages meet on links, it" : `one of ${slow.label}`;
  const venue = slow.simulated && !quick.simulated ? " in simulation" : "";
  const gap = times(typicalSeconds(slow) / typicalSeconds(quick));
  return `${first}; ${other} takes ${gap} as long${venue}.`;
}

const afterLayout = [];
const results = JSON.parse(document.getElementById("data").textContent);
document.body.className = results.length > 1 ? "pair" : "single";
const panels = {summary: summaryPanel, links: linksPanel, timeline: timelinePanel,
                spares: sparesPanel, causes: causesPanel, steps: stepsPanel, schedule: schedulePanel};
for (const [section, panel] of Object.entries(panels)) {
  const labelled = results.length > 1 || section === "summary";
  document.querySelector(`#${section} .panels`).append(...results.map(result => element("div", {},
    labelled ? element("h3", {}, result.label) : "", ...panel(result, results))));
}
document.getElementById("spares").hidden = results.every(result => !result.spares);
afterLayout.forEach(draw => draw());
document.getElementById("verdict").textContent = verdictOn(results);
document.title = `${results.map(result => result.label).join(" and ")} · Gridcast`;
document.body.dataset.drawnMs = Math.round(performance.now());
