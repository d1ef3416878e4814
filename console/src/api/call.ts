// Every call goes to `poletop console` on this machine, which passes it to the keepers.

const TOKEN = "poletop session";

/** Fires `loggedout` when a call is refused for want of a session. */
export const session = new EventTarget();

async function send(method: string, path: string, body?: unknown): Promise<Response> {
  // A browser keeps six connections to one server, for all its windows, and calls that hang may have them all. But it keeps
  // another six for calls without cookies. We have no cookies, so those can be left to the stop.
  const credentials = (body as { change?: { do?: string } } | undefined)?.change?.do === "stop" ? "omit" : undefined;
  const headers = { authorization: `Bearer ${localStorage.getItem(TOKEN)}`, "content-type": "application/json" };
  try {
    return await fetch(path, { method, headers, body: JSON.stringify(body), credentials });
  } catch {
    throw new Error("poletop is no longer running on this machine.");
  }
}

export async function call<T>(method: string, path: string, body?: unknown): Promise<T> {
  const response = await send(method, path, body);
  if (response.ok) return response.json();
  if (response.status === 401) session.dispatchEvent(new Event("loggedout"));
  const refusal = await response.json().catch(() => ({}));
  throw new Error(refusal.reason ?? `${response.status} ${response.statusText}`);
}

export async function logIn(code: string) {
  localStorage.setItem(TOKEN, await call<string>("POST", "/local/session", { code }));
}

export async function logOut() {
  await call("DELETE", "/local/session");
  localStorage.removeItem(TOKEN);
  session.dispatchEvent(new Event("loggedout"));
}
