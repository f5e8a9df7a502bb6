// After each timestep. Time that is gained on the clock is not kept.
function secondsBehind({timesteps, window: deadline}) {
  let behind = 0;
  return deadline === null ? [] :
    timesteps.map(({seconds}) => behind = Math.max(0, behind + seconds - deadline));
}

// Timesteps against the bound and the window, with faults and new maps on the same axis.
// Results that stand side by side have the same axis of time.
function drawTimeline(canvas, result, results) {
  const {first, timesteps, window: deadline, events} = result;
  const top = 1.2 * largest(results.flatMap(one =>
    [one.window ?? 0, ...one.timesteps.map(timestep => timestep.seconds),
     ...(one.spares ? secondsBehind(one) : [])]));
  const line = (label, data, borderColor, borderDash) => ({
    type: "line", label, data, borderColor, borderDash, borderWidth: 2, pointRadius: 0,
    stepped: true});
  const across = value => [...timesteps.map((timestep, at) => ({x: first + at, y: value(timestep)})),
                           {x: first + timesteps.length, y: value(timesteps.at(-1))}];
  const marks = (label, height, pointStyle, colour) => ({
    type: "scatter", label, pointStyle, pointRadius: 7, backgroundColor: colour, borderColor: "#fff",
    data: events.filter(event => event.kind === label)
                .map(({at, text}) => ({x: at, y: height * top, text}))});
  const wrapped = text => text.match(/\S.{0,69}(?=\s|$)|\S+/g) ?? [];
  const slow = timesteps.flatMap(({seconds, causes}, at) =>
    causes.length === 0 ? [] : [{x: first + at + 0.5, y: seconds, text: causes.flatMap(wrapped)}]);
  const datasets = [
    {type: "scatter", label: "slow", data: slow, pointRadius: 4, backgroundColor: ORANGE},
    marks("fault", 0.96, "triangle", ORANGE),
    marks("new map", 0.9, "rectRot", INK),
    line("window", deadline === null ? [] : across(() => deadline), ORANGE, [2, 4]),
    {...line("behind the clock", secondsBehind(result).map((y, at) => ({x: first + at + 1, y})), ORANGE),
     stepped: false},
    line("bound", across(timestep => timestep.bound), INK, [8, 4]),
    {...line("timestep", across(timestep => timestep.seconds), BLUE), fill: true,
     backgroundColor: "#0b5cad26", borderWidth: 3, pointHitRadius: 12},
  ];
  const label = ({raw, dataset}) => raw.text ?? `${dataset.label} ${time(raw.y)}`;
  new Chart(canvas, {
    data: {datasets},
    options: {
      animation: false, maintainAspectRatio: false,
      interaction: {mode: "nearest", intersect: false},
      plugins: {legend: {display: false},
                tooltip: {callbacks: {label, title: ([{raw}]) => `timestep ${Math.floor(raw.x)}`}}},
      scales: {x: {type: "linear", min: first, max: first + timesteps.length, ticks: {precision: 0},
                   title: {display: true, text: "timestep"}},
               y: {min: 0, max: top, ticks: {includeBounds: false, callback: time}}},
    },
  });
}
