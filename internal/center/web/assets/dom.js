// Element construction and in-place updates. Strings always become text nodes.

/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes false and undefined are omitted.
 * @param {Child[]} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) element.setAttribute(name, String(value));
  }
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} [attributes]
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {SVGElement}
 */
export function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string} id @returns {HTMLElement} */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has id "${id}"`);
  return element;
}

/**
 * Makes the content of parent equal to children. It reuses existing nodes, so that focus, text selection
 * and a click in progress survive an update. An element with the attribute data-key is reused only for the same key,
 * and an absent child keeps its index, so that the focus never passes to the control of another item.
 * @param {Element} parent
 * @param {Child[]} children
 * @returns {void}
 */
export function updateChildren(parent, ...children) {
  const nodes = children.map((child) => (child instanceof Node ? child : new Text(child || "")));
  const keys = new Set(nodes.map(getKey));
  for (const child of [...parent.childNodes]) {
    if (getKey(child) !== undefined && !keys.has(getKey(child))) child.remove();
  }
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current || getKey(current) !== getKey(node)) parent.insertBefore(node, current ?? null);
    else if (current.nodeName !== node.nodeName) current.replaceWith(node);
    else if (current instanceof Element && node instanceof Element) updateElement(current, node);
    else if (current.nodeValue !== node.nodeValue) current.nodeValue = node.nodeValue;
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild?.remove();
}

/** @param {Node} node @returns {string | undefined} */
function getKey(node) {
  return node instanceof HTMLElement ? node.dataset.key : undefined;
}

/** @param {Element} target @param {Element} source @returns {void} */
function updateElement(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const name of source.getAttributeNames()) {
    const value = source.getAttribute(name) ?? "";
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
  if (target instanceof HTMLButtonElement && source instanceof HTMLButtonElement) target.onclick = source.onclick;
  updateChildren(target, ...source.childNodes);
}
