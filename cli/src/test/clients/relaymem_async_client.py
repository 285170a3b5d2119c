"""Executes the two commands of ClientWorkload with the asyncio client."""

import asyncio

from relaymem_client import ADDRESS, serve_client

import relaymem

with asyncio.Runner() as runner:
    serve_client(relaymem.AsyncClient(ADDRESS), runner.run)
