import { useEffect, useState } from "preact/hooks";
import { call, logIn, session } from "../api/call";
import type { Operator } from "../api/types";
import { useHash } from "./context";
import { Shell } from "./Shell";

/** The address that was opened with no session. The login link may be opened in another tab. */
const WANTED = "poletop wanted address";

type Standing = { operator?: Operator; refusal?: string };

/** Trades the code in a login link for a session, and shows the console only to one who has a session. */
export function Login() {
  const [standing, setStanding] = useState<Standing>({});
  const hash = useHash();
  const code = new URLSearchParams(hash).get("login");
  const isTurnedAway = Boolean(standing.refusal) && hash.startsWith("/") && hash !== "/grid";
  useEffect(() => {
    if (isTurnedAway) localStorage.setItem(WANTED, `#${hash}`);
  }, [isTurnedAway, hash]);
  useEffect(() => {
    if (!code && (standing.operator || standing.refusal)) return;
    enter(code).then((entered) => {
      setStanding(entered);
      // Any sooner, this would enter a second time with no code, and that answer could hide why the link was refused.
      if (code) location.replace((entered.operator && takeWanted()) || "#/grid");
    });
  }, [code]);
  useEffect(() => {
    const leave = () => setStanding((last) => (last.operator ? { refusal: "You are logged out." } : last));
    session.addEventListener("loggedout", leave);
    return () => session.removeEventListener("loggedout", leave);
  }, []);

  if (standing.operator) return <Shell operator={standing.operator} />;
  if (!standing.refusal) return null;
  return (
    <main class="login panel">
      <img src="/icon.svg" alt="" width={40} />
      <h1>Log in to poletop</h1>
      <p role="alert">{standing.refusal}</p>
      <p class="quiet">
        Open the newest link that <code>poletop console</code>, or the demo, printed in your terminal. Each link works
        once. Your key stays in your profile, and the browser never sees it.
      </p>
    </main>
  );
}

function takeWanted() {
  const wanted = localStorage.getItem(WANTED);
  localStorage.removeItem(WANTED);
  return wanted;
}

/** A used link does no harm in a browser that is logged in already. */
async function enter(code: string | null): Promise<Standing> {
  let refusal: string | undefined;
  if (code) await logIn(code).catch((error) => (refusal = error.message));
  return call<Operator>("GET", "/local/session").then(
    (operator) => ({ operator }),
    (error) => ({ refusal: refusal ?? error.message }),
  );
}
