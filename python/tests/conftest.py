"""With RELAYMEM_TEST_WITHOUT_HIREDIS set, the tests run as if that optional package were not installed."""

import os
import sys

if os.environ.get("RELAYMEM_TEST_WITHOUT_HIREDIS"):
    sys.modules["hiredis"] = None

os.environ["LANGSMITH_TRACING"] = os.environ["LANGCHAIN_TRACING_V2"] = "false"
