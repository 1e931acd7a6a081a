// Calls the gateway, with the token that this tab was given. Every error is a sentence for a person.

export class Refused extends Error {}

export function setToken(token) {
  sessionStorage.setItem("token", token);
  dispatchEvent(new Event("token"));
}

export function hasToken() {
  return Boolean(sessionStorage.getItem("token"));
}

/** Returns the JSON answer. Throws Refused if a token is missing or not enough. */
export async function call(path, options = {}) {
  const token = sessionStorage.getItem("token") ?? "";
  if (/[^\x20-\x7e]/.test(token)) {
    throw new Refused("this token has a character that no token has");
  }
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  let response, text;
  try {
    // With credentials, a 401 would open the browser's own password box on every refresh.
    response = await fetch(path, { headers, credentials: "omit", ...options });
    text = await response.text();
  } catch (error) {
    throw new Error(error.name === "TimeoutError"
      ? `The gateway at ${location.host} did not answer in time. It may be overloaded; try another gateway.`
      : `The gateway at ${location.host} cannot be reached. Check that it runs, or open another gateway.`);
  }
  const body = parse(text);
  if (response.ok && body) {
    return body;
  }
  const cause = body?.error
    ?? `${location.host} answered with status ${response.status}, and not as a Skerry gateway does. Check any proxy in front of it.`;
  throw response.status === 401 || response.status === 403 ? new Refused(cause) : new Error(cause);
}

function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}
