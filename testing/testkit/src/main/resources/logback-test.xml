<!-- With -Dskerry.trace=INFO (logs) or DEBUG (messages too), a run prints what each node did, in simulated time. -->
<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%X{time} %-4X{node} %.-600msg%n</pattern></encoder>
  </appender>
  <root level="${skerry.trace:-OFF}"><appender-ref ref="out"/></root>
</configuration>
