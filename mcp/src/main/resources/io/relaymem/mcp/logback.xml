<configuration>
  <!-- Standard output carries the protocol. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>relaymem: %level %msg %ex{0}%n</pattern>
    </encoder>
  </appender>
  <!-- The tokenizer library warns about GPUs, which the model does not use. -->
  <logger name="ai.djl" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
