// Requests to the node that served the page. The API key lasts as long as the browser tab.

const STORAGE_KEY = "tidemark-api-key";
const REQUEST_TIMEOUT_MS = 10_000;

/** @typedef {{code: string, message: string, retryable: boolean}} ErrorBody */

/** An error object returned by the HTTP API. */
export class ApiError extends Error {
  /** @param {ErrorBody} body */
  constructor(body) {
    super(body.message);
    this.code = body.code;
    this.isRetryable = body.retryable;
  }
}

/** @returns {boolean} */
export function hasApiKey() {
  return Boolean(sessionStorage.getItem(STORAGE_KEY));
}

/**
 * @param {string} apiKey empty to sign out
 * @returns {void}
 */
export function setApiKey(apiKey) {
  sessionStorage.setItem(STORAGE_KEY, apiKey);
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof ApiError
    ? `${error.code}: ${error.message}`
    : `The request to this node failed (${error})`;
}

/**
 * @param {number} delayMs
 * @returns {Promise<void>}
 */
export function waitMilliseconds(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
export async function fetchJson(path) {
  return (await sendRequest(path, AbortSignal.timeout(REQUEST_TIMEOUT_MS))).json();
}

/**
 * Yields the complete lines of each received chunk.
 *
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<string[]>}
 */
export async function* streamLines(path, signal) {
  const response = await sendRequest(path, signal);
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    yield lines;
  }
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {Promise<Response>}
 */
async function sendRequest(path, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(STORAGE_KEY)}` };
  const response = await fetch(path, { headers, signal, cache: "no-store" });
  if (!response.ok) {
    throw new ApiError((await response.json()).error);
  }
  return response;
}
