// For run.py: `bullmq.js PORT produce|work`. Its settings only make a dead worker's jobs come back sooner, and as often as need be.
const fs = require("fs");
const { Queue, Worker } = require("bullmq");

const connection = { host: "127.0.0.1", port: Number(process.argv[2]) };
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

async function produce() {
  const queue = new Queue("jobs", { connection }).on("error", () => {});
  for (let number = 0; ; number++) {
    await queue.add("lift", { number }).then(() => fs.appendFileSync("queued", `${number}\n`), () => {});
    await sleep(10);
  }
}

async function lift(job) {
  await sleep(20);
  fs.appendFileSync("done", `${job.data.number}\n`);
}

if (process.argv[3] === "produce") {
  produce();
} else {
  const settings = { connection, concurrency: 2, lockDuration: 3000, stalledInterval: 2000, maxStalledCount: 1000 };
  new Worker("jobs", lift, settings).on("error", () => {});
}
