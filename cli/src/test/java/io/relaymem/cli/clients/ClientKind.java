package io.relaymem.cli.clients;

/** The clients under test. */
enum ClientKind {
    REDIS_CLI,
    JEDIS,
    LETTUCE,
    REDIS_PY,
    IOREDIS,
    RELAYMEM_PYTHON,
    RELAYMEM_ASYNCIO;

    CommandClient connect(Endpoint endpoint) {
        return switch (this) {
            case REDIS_CLI -> new RedisCliClient(endpoint);
            case JEDIS -> new JedisClient(endpoint);
            case LETTUCE -> new LettuceClient(endpoint);
            case REDIS_PY -> new ScriptClient(PythonEnvironment.INTERPRETER, "redis_py_client.py", endpoint);
            case IOREDIS -> new ScriptClient("node", "ioredis-client.mjs", endpoint);
            case RELAYMEM_PYTHON -> new ScriptClient(PythonEnvironment.INTERPRETER, "relaymem_client.py", endpoint);
            case RELAYMEM_ASYNCIO ->
                new ScriptClient(PythonEnvironment.INTERPRETER, "relaymem_async_client.py", endpoint);
        };
    }
}
