"""The package installs outside the checkout, and the documented examples run there."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).parents[3]
PIP = [sys.executable, "-m", "pip"]
OFFLINE_OPTIONS = ["--no-index", "--no-build-isolation"]


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def build_wheel(directory):
    run_command(*PIP, "wheel", *OFFLINE_OPTIONS, "--no-deps", "--wheel-dir", directory, PROJECT_DIRECTORY / "python")
    return next(directory.glob("*.whl")).as_uri()


def create_repository(directory):
    """The checkout itself may have uncommitted changes, or be a source archive."""
    shutil.copytree(PROJECT_DIRECTORY / "python", directory / "python")
    for command in ("init", "add .", "-c user.name=test -c user.email=test@example.com commit --no-gpg-sign -m test"):
        run_command("git", *command.split(), cwd=directory)
    return f"git+{directory.as_uri()}#subdirectory=python"


@pytest.mark.parametrize(
    ("create_source", "page"), [(build_wheel, "python/README.md"), (create_repository, "docs/clients/langgraph.md")]
)
def test_installed_package_runs_the_documented_examples(tmp_path, create_source, page):
    # The environment inherits the dependencies from the base interpreter.
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    interpreter = tmp_path / "venv/bin/python"
    options = {"cwd": tmp_path, "env": {**os.environ, "PYTHONPATH": ""}}
    requirement = f"relaymem[hiredis,langgraph] @ {create_source(tmp_path / 'source')}"

    run_command(interpreter, "-m", "pip", "install", *OFFLINE_OPTIONS, requirement, **options)

    examples = re.findall(r"```python\n(.*?)```\s+```text\n(.*?)```", (PROJECT_DIRECTORY / page).read_text(), re.DOTALL)
    assert examples
    for example, expected_output in examples:
        program = example.replace("127.0.0.1:7401", os.environ["RELAYMEM_TEST_ADDRESS"])
        assert run_command(interpreter, "-c", program, **options) == expected_output
