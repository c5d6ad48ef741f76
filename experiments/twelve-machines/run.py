"""run.py NAME [VARIABLE=VALUE...] PROGRAM ARGUMENT...: one host's part in one run of Harbor or of the floor.

Give every host the same arguments. HOSTS lists them, HOST_INDEX is this one's place there, the data go to DATA_DIR, and the
results to RESULTS/NAME. A PROGRAM whose name begins with `skeleton` is the floor, and for any other the arguments are those
of `harbor bench`.
"""

import os
import resource
import subprocess
import sys
import threading
import time
from pathlib import Path


def note_processor_time(file: Path) -> None:
    with file.open("a", buffering=1) as samples:
        while True:
            samples.write(f"{time.time():.2f} {Path('/proc/stat').read_text().splitlines()[0][5:]}\n")
            time.sleep(0.5)


def main(name: str, *words: str) -> int:
    count = next(place for place, word in enumerate(words) if "=" not in word)
    variables = dict(word.split("=", 1) for word in words[:count])
    program, *arguments = words[count:]
    hosts, index, data = (os.environ[it] for it in ["HOSTS", "HOST_INDEX", "DATA_DIR"])
    results = Path(os.environ["RESULTS"], name)
    results.mkdir(parents=True, exist_ok=True)
    if Path(program).name.startswith("skeleton"):
        command = [program, f"hosts={hosts}", f"host_index={index}", f"dir={data}", "delay=0", *arguments]
    else:
        command = [program, "bench", *arguments, "--hosts", hosts, "--host-index", index, "--no-delay"]
        command += ["--dir", data, "--json", str(results / "report.json")]
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    threading.Thread(target=note_processor_time, args=[results / "cpu"], daemon=True).start()
    environment = os.environ | variables | {"TRIAL_DIR": str(results)}
    with (
        (results / "log").open("a", buffering=1) as log,
        subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process,
    ):
        log.write(f"{time.time():.2f} {' '.join(words)}\n")
        for line in process.stdout or []:
            log.write(f"{time.time():.2f} {line}")
    return process.returncode


sys.exit(main(*sys.argv[1:]))
