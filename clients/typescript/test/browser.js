import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import puppeteer from "puppeteer-core";
import { directory, root, waitUntil } from "./local-cluster.js";

/** Differs from UTC by 5 h 45 min, so a time in another zone matches no expected one. */
export const TIME_ZONE = "Asia/Kathmandu";
export const DESKTOP_VIEWPORT = { width: 1320, height: 900 };

// Both browsers resolve no host name and use no proxy, so they can reach only the cluster's address.
const LAUNCH_OPTIONS = {
  chromium: {
    browser: "chrome",
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-first-run",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
      "--no-proxy-server",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
  },
  firefox: {
    browser: "firefox",
    extraPrefsFirefox: {
      "app.normandy.enabled": false,
      "app.update.disabledForTesting": true,
      "datareporting.healthreport.uploadEnabled": false,
      "datareporting.policy.dataSubmissionEnabled": false,
      "datareporting.usage.uploadEnabled": false,
      "dom.push.connection.enabled": false,
      "extensions.update.enabled": false,
      "network.captive-portal-service.enabled": false,
      "network.connectivity-service.enabled": false,
      "network.dns.disabled": true,
      "network.proxy.type": 0,
      "network.trr.mode": 5,
      "toolkit.telemetry.enabled": false,
    },
  },
};

function findExecutable(name) {
  const command = `command -v ${name}-esr || command -v ${name}`;
  return process.env[name.toUpperCase()] ?? execFileSync("sh", ["-c", command], { encoding: "utf8" }).trim();
}

/** One browser with the console in its only tab. */
class ConsoleBrowser {
  errors = [];

  constructor(name, page) {
    this.name = name;
    this.page = page;
    page.on("pageerror", (error) => {
      // Firefox reports each failed WebSocket connection like an uncaught exception.
      if (!/connection to (the server at )?wss:/.test(error.message)) this.errors.push(`${name}: ${error.stack}`);
    });
    page.on("dialog", (dialog) => {
      this.errors.push(`${name}: an id ran as a script`);
      dialog.dismiss();
    });
  }

  /** Returns the rendered text of each visible element, with single spaces. */
  listTexts(selector) {
    return this.page.evaluate(
      (selector) =>
        [...document.querySelectorAll(selector)]
          .filter((element) => element.checkVisibility())
          // biome-ignore lint/performance/useDomNodeTextContent: the rendered text separates cells and omits hidden ones
          .map((element) => element.innerText.replace(/\s+/g, " ").trim()),
      selector,
    );
  }

  /** Waits until the texts of `selector`, one per line, match `pattern`, and returns them. */
  async waitForText(selector, pattern) {
    let text;
    await waitUntil(
      async () => {
        // Evaluation fails while the page reloads.
        text = (await this.listTexts(selector).catch(() => null))?.join("\n");
        return text !== undefined && pattern.test(text);
      },
      () => `${pattern} in ${selector} of ${this.name}; the text is: ${text}`,
    );
    return text;
  }

  openPage(fragment) {
    return this.page.evaluate((fragment) => {
      if (location.hash.slice(1) === fragment) return undefined;
      location.hash = fragment;
      return new Promise((resolve) => addEventListener("hashchange", () => resolve(null), { once: true }));
    }, fragment);
  }

  async submitInput(name, text) {
    await this.page.$eval(`input[name=${name}]`, (input) => {
      input.value = "";
    });
    await this.page.type(`input[name=${name}]`, text);
    await this.page.keyboard.press("Enter");
  }

  async followLink(view, scope = "main") {
    const selector = `${scope} a[href="#view=${encodeURIComponent(view)}"]`;
    await this.waitForText(selector, /./);
    await this.page.focus(selector);
    await this.page.keyboard.press("Enter");
    await waitUntil(async () => (await this.listTexts("h1"))[0]?.startsWith(view));
  }

  async saveScreenshot(title) {
    mkdirSync(join(root, "target/screenshots"), { recursive: true });
    await this.page.screenshot({ path: join(root, `target/screenshots/${title}-${this.name}.png`), fullPage: true });
  }

  checkErrors() {
    assert.deepEqual(this.errors.splice(0), []);
  }
}

/** Starts "chromium" or "firefox" with a new profile that trusts the authority in `caFile`, if there is one. */
export async function launchBrowser(name, caFile) {
  const home = join(directory, name);
  const userDataDir = join(home, "profile");
  const database = name === "firefox" ? userDataDir : join(home, ".pki/nssdb");
  mkdirSync(database, { recursive: true });
  execFileSync("certutil", ["-N", "--empty-password", "-d", `sql:${database}`]);
  if (caFile) execFileSync("certutil", ["-A", "-n", "tieline", "-t", "C,,", "-i", caFile, "-d", `sql:${database}`]);
  const browser = await puppeteer.launch({
    ...LAUNCH_OPTIONS[name],
    executablePath: findExecutable(name),
    userDataDir,
    defaultViewport: DESKTOP_VIEWPORT,
    env: { ...process.env, HOME: home, TZ: TIME_ZONE },
    timeout: 120_000,
  });
  return new ConsoleBrowser(name, await browser.newPage());
}
