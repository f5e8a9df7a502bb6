// Who holds which ranks under each map, and what the takeovers cost.
function drawHolders(grid, {map, idle, moves}) {
  grid.clear();
  const reach = Math.max(0.3, 13 / grid.zoom / grid.unit);
  for (const {home, holder} of moves) {
    grid.stroke([grid.centre(home), grid.centre(holder)], BLUE, 0.3 * reach, [reach, 0.6 * reach]);
  }
  grid.drawNodes(map);
  for (const {holder} of moves) grid.dot(holder, reach, BLUE);
  for (const node of idle) {
    grid.dot(node, reach, INK);
    grid.dot(node, 0.65 * reach, "#fff");
  }
}

function sparesPanel({spares, grid: shape}) {
  if (!spares) return [element("p", {}, "This job has no spares.")];
  const {periods, takeovers, declared} = spares;
  const grid = new Grid(shape), caption = element("p", {ariaLive: "polite"}), held = element("div", {});
  const slider = element("input", {type: "range", min: 0, max: periods.length - 1, ariaLabel: "Map"});
  slider.value = slider.max;
  const show = slider.oninput = () => {
    const period = periods[slider.value];
    drawHolders(grid, period);
    caption.textContent = `Map ${period.epoch}, from timestep ${period.timestep}: ` +
      `${count(period.idle.length)} of ${counted(declared, "spare")} left.`;
    held.replaceChildren(list(period.moves.map(({home, holder, ranks}) =>
      `${grid.describe(holder)} holds ${ranks}, from ${grid.describe(home)}`)));
  };
  grid.canvas.ariaLabel = "The grid, with its spares and the ranks that have moved";
  grid.onHover(node => periods[slider.value].moves.filter(move => move.holder === node)
                                                  .map(move => `holds ${move.ranks}`));
  const zoom = zoomControls(grid, show);
  const table = takeovers.length === 0 ? "" : element("div", {className: "machines"}, element("table", {},
    tableRow("th", "timestep", "cause", "moved", "to", "lost", "the others"),
    ...takeovers.map(one => tableRow("td", one.timestep, one.cause, one.ranks, one.holders, time(one.lost),
                                     one.replayed ? "waited for a replay" :
                                     one.why_not_replayed ? `went back, since ${one.why_not_replayed}` : "went back or on"))));
  return [element("div", {className: "panels"},
    element("div", {}, grid.canvas, zoom,
            key(["○", INK, "spare"], ["●", BLUE, "holds moved ranks"], ["╍", BLUE, "from their home"],
                ...DAMAGE_KEY)),
    element("div", {}, element("div", {className: "controls"}, slider), caption, held, table))];
}
