# The tools that lint, build and test the Python code.
channels: [conda-forge]
dependencies:
  - python=3.11
  - redis-py=7.4.0
  - hatchling=1.32.4
  - hiredis=3.3.0
  - langgraph=1.1.3
  - mypy=2.3.0
  - numpy=2.4.6
  - pip
  - pytest=9.1.1
  - ruff=0.16.9
