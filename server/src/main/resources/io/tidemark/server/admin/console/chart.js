// A line chart over time, as SVG.

import { createElement } from "./dom.js";

/** @typedef {{label: string, values: (number | null)[]}} Series */

const WIDTH = 440;
const HEIGHT = 130;
const PLOT = { left: 46, right: WIDTH - 4, top: 10, bottom: HEIGHT - 18 };
const MIN_SPAN_MS = 30_000;
const AXIS_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact" });

/**
 * @param {number[]} timesMs ascending; the time of each value in every series
 * @param {Series[]} seriesList
 * @returns {Element[]} the chart and its legend
 */
export function createChart(timesMs, seriesList) {
  const endMs = timesMs[timesMs.length - 1];
  const spanMs = Math.max(MIN_SPAN_MS, endMs - timesMs[0]);
  const values = seriesList.flatMap((series) => series.values).map((value) => value ?? 0);
  const maxValue = roundAxisLimit(Math.max(0, ...values.filter(Number.isFinite)) || 1);

  const chart = createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" });
  chart.append(...createAxes(maxValue, spanMs));
  seriesList.forEach((series, seriesIndex) => {
    const commands = series.values.map((value, index) => {
      if (value === null) {
        return "";
      }
      const x = PLOT.right - ((endMs - timesMs[index]) / spanMs) * (PLOT.right - PLOT.left);
      const y = scaleY(Math.min(1, value / maxValue));
      // A zero-length segment draws an isolated value as a dot.
      return (series.values[index - 1] ?? null) === null ? `M${x},${y}h0` : `L${x},${y}`;
    });
    chart.append(
      createSvgElement("path", { class: `series-${seriesIndex}`, d: commands.join("") }),
    );
  });
  const labels = seriesList.map((series, index) =>
    createElement("span", `series-label series-${index}`, `● ${series.label}`),
  );
  return [chart, ...labels];
}

/**
 * @param {number} maxValue
 * @param {number} spanMs
 * @returns {SVGElement[]}
 */
function createAxes(maxValue, spanMs) {
  const gridElements = [0, 0.5, 1].flatMap((fraction) => {
    const y = scaleY(fraction);
    return [
      createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createSvgElement(
        "text",
        { x: PLOT.left - 5, y: y + 3, "text-anchor": "end" },
        AXIS_FORMAT.format(maxValue * fraction),
      ),
    ];
  });
  return [
    ...gridElements,
    createSvgElement("text", { x: PLOT.left, y: HEIGHT - 4 }, `${Math.round(spanMs / 1000)} s ago`),
    createSvgElement("text", { x: PLOT.right, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
  ];
}

/**
 * @param {number} fraction of the axis limit
 * @returns {number}
 */
function scaleY(fraction) {
  return PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
}

/**
 * @param {number} value positive
 * @returns {number} the smallest 1, 2 or 5 times a power of ten that is at least `value`
 */
function roundAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {string} text
 * @returns {SVGElement}
 */
function createSvgElement(tagName, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.textContent = text;
  return element;
}
