// What every part of the page needs. Text from the cluster only ever becomes text nodes: a key may hold markup.

export const byId = id => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export const colour = name => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

export function coloured(made, name) {
  made.style.setProperty("--colour", colour(name));
  return made;
}

export const whole = number => Math.round(number).toLocaleString("en");
export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const milliseconds = ms => ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;

export async function ask(path) {
  // Not simply relative: `fetch` refuses an address with a password in it, and the page's own may have one.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(8000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Runs `step` again and again; it returns its period in milliseconds. A hidden page asks the cluster nothing.
export async function repeat(step) {
  for (;;) {
    const start = performance.now();
    const period = document.hidden ? 500 : await step();
    await new Promise(resume => setTimeout(resume, Math.max(30, start + period - performance.now())));
  }
}
