// Builds elements. Strings become text nodes, so no value is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createElement(tagName, attributes, ...children) {
  return fillElement(document.createElement(tagName), attributes, children);
}

export function createSvgElement(tagName, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tagName), attributes, children);
}

export function createBadge(text, color) {
  return createElement("span", { class: "badge", "data-color": color }, text);
}

export function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** Replaces the children of the element `id` only if they differ, which keeps the user's selection. */
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const updated = fillElement(element.cloneNode(), {}, children);
  if (!updated.isEqualNode(element)) {
    element.replaceChildren(...updated.childNodes);
  }
  return element;
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatNode(nodeId) {
  return nodeId === null ? "none" : `node ${nodeId}`;
}
