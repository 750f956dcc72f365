#!/usr/bin/env python3
"""CON-1: without any cut, the console of a restarted node that is not ready says "Cut off from a and b", also of the healthy site a.

b1 and b2 are killed, and b1 restarts. --control kills and restarts only b1. Needs chromium, and `npm ci` in clients/typescript.
"""
import shutil
import subprocess
import time
from harness import Gateway, log, require, run_scenario

BROWSER_SCRIPT = """
import { once } from "node:events";
import puppeteer from "puppeteer-core";
const args = ["--disable-background-networking", "--disable-component-update", ...(process.getuid() === 0 ? ["--no-sandbox"] : [])];
const browser = await puppeteer.launch({ executablePath: process.argv[1], args });
const page = await browser.newPage();
await page.goto(process.argv[2]);
await page.waitForSelector(".sites .card");
console.log("open");
await once(process.stdin.resume(), "end");
console.log(await page.$$eval("#alarm, .sites", (elements) => elements.map((element) => element.innerText).join(" | ")));
await browser.close();
"""


def run_test(cluster, is_control):
    cluster.create("ab")
    Gateway(cluster).send_rounds(3)
    browser = subprocess.Popen(["node", "--input-type=module", "-e", BROWSER_SCRIPT, shutil.which("chromium"), cluster.nodes["b1"].url],
                               cwd="clients/typescript", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(browser.stdout.readline() == "open\n", "the console did not open")
    cluster.kill_nodes(*["b1"] if is_control else ["b1", "b2"])
    cluster.start_nodes("b1")
    time.sleep(12)
    text = " ".join(browser.communicate(timeout=30)[0].split())
    log(text)
    require(cluster.nodes["a1"].get_view("region_local/R1@a")["status"] in ("fresh", "degraded"), "site a does not serve")
    return [f"expected an alarm that names the unready node or the lost quorum, got: {text}"] if "Cut off from a" in text else []


run_scenario(run_test)
