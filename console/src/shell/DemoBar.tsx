import { call } from "../api/call";

type Button = { do: "sun" | "clouds" } | { do: "kill"; controller: string };

export function DemoButton({ asks, children }: { asks: Button; children: string }) {
  const press = () => call("POST", "/local/demo", asks).catch((error) => alert(error.message));
  return (
    <button class="demo" onClick={press}>
      {children}
    </button>
  );
}

export function DemoBar() {
  return (
    <div class="demo-bar">
      <b>Demo</b>
      <span>The controllers are real processes. The grid is simulated.</span>
      <DemoButton asks={{ do: "sun" }}>Bring out the sun</DemoButton>
      <DemoButton asks={{ do: "clouds" }}>Cloud over</DemoButton>
      <a href="#/controllers">Kill a controller…</a>
    </div>
  );
}
