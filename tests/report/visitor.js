// Uses every control of a report as a visitor would, and writes down what it then sees.
const seen = [];
const inked = canvas =>
  canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.some(Boolean);
const canvases = [...document.querySelectorAll("canvas")];
seen.push(`drawn ${canvases.filter(inked).length} of ${canvases.length}`);
seen.push(`scripts ${document.scripts.length}, images ${document.images.length}`);
seen.push(`requests ${performance.getEntriesByType("resource").length}`);

for (const panel of document.querySelectorAll("#schedule .panels > div")) {
  const choice = panel.querySelector("select"), canvas = panel.querySelector("canvas");
  const [back, next] = panel.querySelectorAll("button");
  for (const option of choice.options) {
    option.selected = true;
    choice.dispatchEvent(new Event("change"));
    seen.push(`${option.text}: ${panel.lastChild.textContent}`);
  }
  choice.selectedIndex = 0;
  choice.dispatchEvent(new Event("change"));
  const before = canvas.toDataURL();
  next.click();
  seen.push(`next ${canvas.toDataURL() === before ? "same" : "new"} ${panel.lastChild.textContent}`);
  back.click();
  seen.push(`back ${canvas.toDataURL() === before ? "same" : "new"}`);

  const zoom = panel.querySelector(".zoom"), [closer, , whole] = zoom.children;
  closer.click();
  seen.push(`zoom ${canvas.toDataURL() === before ? "same" : "new"} ${zoom.lastChild.textContent}`);
  canvas.dispatchEvent(new PointerEvent("pointermove", {buttons: 1, movementX: -9999}));
  seen.push(`drag ${zoom.lastChild.textContent}`);
  whole.click();
}
const tops = new Set(Object.values(Chart.instances).map(chart => chart.scales.y.max));
seen.push(`time axes ${tops.size}`);

const loads = document.querySelector("#links canvas"), corner = loads.getBoundingClientRect();
loads.dispatchEvent(new MouseEvent("mousemove", {clientX: corner.x + 3, clientY: corner.y + 3}));
document.documentElement.textContent = [...seen, document.body.innerText].join("\n");
