// Every call goes to `poletop console` on this machine, which passes it to the keepers.

const TOKEN = "poletop session";

/** Fires `loggedout` when a call is refused for want of a session. */
export const session = new EventTarget();

/** A browser keeps six connections to one server, and reads that hang may have them all. A stop takes them back. */
let reads = new AbortController();

async function send(method: string, path: string, body?: unknown): Promise<Response> {
  if ((body as { change?: { do?: string } } | undefined)?.change?.do === "stop") {
    reads.abort();
    reads = new AbortController();
  }
  const headers = { authorization: `Bearer ${localStorage.getItem(TOKEN)}`, "content-type": "application/json" };
  // An answer that has begun to come is left to end.
  const [own, all] = [new AbortController(), reads.signal];
  const giveWay = () => method === "GET" && own.abort();
  all.addEventListener("abort", giveWay);
  try {
    return await fetch(path, { method, headers, body: JSON.stringify(body), signal: own.signal });
  } catch {
    if (own.signal.aborted) return send(method, path, body);
    throw new Error("poletop is no longer running on this machine.");
  } finally {
    all.removeEventListener("abort", giveWay);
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
