// Requests to the node that served the page. The API key lasts as long as the browser tab.

const STORAGE_KEY = "tidemark-api-key";
const REQUEST_TIMEOUT_MS = 10_000;

/** Aborted when the key changes, so that no response of the previous key is shown. */
let sessionController = new AbortController();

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
  sessionController.abort();
  sessionController = new AbortController();
  sessionStorage.setItem(STORAGE_KEY, apiKey);
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof ApiError
    ? `${error.code}: ${error.message}`
    : "The node that serves this page did not respond";
}

/**
 * @param {number} delayMs
 * @returns {Promise<void>}
 */
export function waitMilliseconds(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * Calls one of the handlers, unless the key changes before the request completes.
 *
 * @template T
 * @param {string} path
 * @param {(body: T) => void} onResponse
 * @param {(error: unknown) => void} onError
 * @param {number} timeoutMs
 * @returns {Promise<void>}
 */
export async function fetchJson(path, onResponse, onError, timeoutMs = REQUEST_TIMEOUT_MS) {
  const session = sessionController.signal;
  await sendRequest(path, AbortSignal.timeout(timeoutMs))
    .then((response) => response.json())
    .then(
      (body) => session.aborted || onResponse(body),
      (error) => session.aborted || onError(error),
    );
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
