"""The protocol of ScriptClient: one JSON command per input line, and one JSON reply or error per output line."""

import json
import sys


def serve_commands(execute_command, error_types):
    for line in sys.stdin:
        try:
            response = {"reply": execute_command(*json.loads(line))}
        except error_types as error:
            response = {"error": repr(error)}
        print(json.dumps(response), flush=True)
