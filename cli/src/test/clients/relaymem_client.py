"""Executes the two commands of ClientWorkload with the Python client."""

import sys
from functools import partial

from line_protocol import serve_commands

import relaymem

ADDRESS = f"{sys.argv[1]}:{sys.argv[2]}"


def execute_command(call_method, *arguments):
    match arguments:
        case "MEM.REMEMBER", namespace, memory_id, "REQID", request_id, "TEXT", text, "IFVERSION", "0":
            result = call_method("remember", namespace, memory_id, text, if_version=0, request_id=request_id)
            return [result.epoch, result.index, result.count]
        case "MEM.GET", namespace, memory_id:
            memory = call_method("get", namespace, memory_id)
            return [None, None, [[memory.id, memory.version, memory.text]] if memory else []]
    raise ValueError(f"unsupported command {arguments}")


def serve_client(client, get_result):
    def call_method(name, *arguments, **options):
        return get_result(getattr(client, name)(*arguments, **options))

    serve_commands(partial(execute_command, call_method), relaymem.RequestError)


if __name__ == "__main__":
    serve_client(relaymem.Client(ADDRESS), lambda result: result)
