// The script that refreshes the status page, and turns it gray if its monitor stops answering.
#include "http/status_page.h"

namespace picket {
namespace {

constexpr std::string_view kScript = R"("use strict";
const refreshIntervalMs = 3000, staleAgeMs = 10000;
const getAgeMs = () => Number(document.querySelector("main").dataset.ageMs);
let dataTime = Date.now() - getAgeMs();

function showAge() {
  const ageMs = Date.now() - dataTime, isStale = ageMs > staleAgeMs;
  document.body.classList.toggle("stale", isStale);
  document.getElementById("age-text").textContent = `The data is ${Math.round(ageMs / 1000)} s old` +
      (isStale ? ": this monitor does not answer." : ".");
}

// A list item is identified by its text, and a table row by its first cell.
function getKey(node) {
  const label = {LI: node, TR: node.firstChild}[node.nodeName];
  return `${node.nodeName} ${label?.textContent}`;
}

// Changes only what differs, so that the selection and the tables' scroll offsets stay.
function updateNode(target, source) {
  if (target.isEqualNode(source)) return;
  target.nodeValue = source.nodeValue;
  for (const {name} of [...target.attributes ?? []]) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const {name, value} of source.attributes ?? []) target.setAttribute(name, value);
  const children = [...source.childNodes], keys = new Set(children.map(getKey));
  for (const child of [...target.childNodes]) if (!keys.has(getKey(child))) child.remove();
  children.forEach((child, index) => {
    const current = target.childNodes[index] ?? null;
    if (current && getKey(current) === getKey(child)) updateNode(current, child);
    else target.insertBefore(child, current);
  });
  while (target.childNodes.length > children.length) target.lastChild.remove();
}

const getTop = element => element.getBoundingClientRect().top;
const reachesMiddle = element => element.getBoundingClientRect().bottom > innerHeight / 2;

// Returns the elements that could keep their position, the best first: the section in the middle
// of the window, preceded by its rows from there on if its heading is scrolled out of view.
// The rows of #nodes scroll separately.
function findAnchors() {
  const section = scrollY > 0 && [...document.querySelectorAll("section")].find(reachesMiddle);
  if (!section) return [];
  const rows = getTop(section) < 0 ? section.querySelectorAll("tr:not(#nodes tr), li") : [];
  return [...[...rows].filter(reachesMiddle), section];
}

function keepPosition(changePage) {
  const anchors = findAnchors(), tops = anchors.map(getTop);
  changePage();
  const index = anchors.findIndex(anchor => anchor.isConnected);
  const offset = index < 0 ? 0 : getTop(anchors[index]) - tops[index];
  if (offset) scrollBy(0, offset);  // Even a scroll by 0 could interrupt the user's.
}

async function refresh() {
  try {
    const response = await fetch(location.pathname, {signal: AbortSignal.timeout(staleAgeMs)});
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const [main, links] = [page.querySelector("main"), page.getElementById("links")];
    if (main && links) {
      keepPosition(() => {
        updateNode(document.querySelector("main"), main);
        updateNode(document.getElementById("links"), links);
      });
      dataTime = Date.now() - getAgeMs();
    }
  } catch (error) {
    console.warn("cannot refresh the status", error);
  }
  keepPosition(showAge);
  setTimeout(refresh, refreshIntervalMs);
}

showAge();
setInterval(() => keepPosition(showAge), 1000);
setTimeout(refresh, refreshIntervalMs);
)";

}  // namespace

std::string_view get_status_script() { return kScript; }

}  // namespace picket
