// Calls the gateway, with the token that this tab was given.

export class Refused extends Error {}

export function setToken(token) {
  sessionStorage.setItem("token", token);
}

export function hasToken() {
  return Boolean(sessionStorage.getItem("token"));
}

/** Returns the JSON answer. Throws Refused if a token is missing or not enough. */
export async function call(path, options = {}) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem("token")}` } : {};
  // With credentials, a 401 would open the browser's own password box on every refresh.
  const response = await fetch(path, { headers, credentials: "omit", ...options });
  const body = await response.json().catch(() => null);
  if (response.ok && body) {
    return body;
  }
  const cause = body?.error ?? `status ${response.status} with no readable answer`;
  throw response.status === 401 || response.status === 403 ? new Refused(cause) : new Error(cause);
}
