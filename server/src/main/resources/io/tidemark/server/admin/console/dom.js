// DOM construction. All data enters the page as text nodes, never as markup.

/** @typedef {Node | string} Content */

const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 2 });

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`the page has no element #${id}`);
  }
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLInputElement}
 */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {Content[]} children
 * @returns {HTMLElement}
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Like `replaceChildren`, but retains unchanged nodes, and with them the selection and the focus.
 *
 * @param {Element} parent
 * @param {Content[]} children
 * @returns {void}
 */
export function updateChildren(parent, ...children) {
  const oldNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = typeof child === "string" ? new Text(child) : child;
    const oldNode = oldNodes[index];
    if (oldNode === undefined) {
      parent.append(node);
    } else if (!oldNode.cloneNode().isEqualNode(node.cloneNode())) {
      oldNode.replaceWith(node);
    } else if (oldNode instanceof Element) {
      updateChildren(oldNode, ...node.childNodes);
    }
  });
  for (const oldNode of oldNodes.slice(children.length)) {
    oldNode.remove();
  }
}

/**
 * @param {number | string} time Unix milliseconds, or ISO 8601
 * @returns {string}
 */
export function formatTime(time) {
  return `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/**
 * @param {string[]} headers
 * @param {Content[][]} rows
 * @returns {HTMLElement}
 */
export function createTable(headers, rows) {
  /** @type {(tagName: string, cells: Content[]) => HTMLElement} */
  const createRow = (tagName, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tagName, "", cell)));
  return createElement(
    "table",
    "",
    createRow("th", headers),
    ...rows.map((row) => createRow("td", row)),
  );
}

/**
 * @param {number | null} value null if unknown
 * @param {string} unit
 * @returns {string}
 */
export function formatNumber(value, unit = "") {
  return value === null ? "–" : NUMBER_FORMAT.format(value < 10 ? value : Math.round(value)) + unit;
}
