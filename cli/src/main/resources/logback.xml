<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="io.signalbox.cli.monitor.FalseAlarms"/>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- The setting log.level moves this one. -->
  <logger name="io.signalbox" level="info"/>
  <!-- Raft warns of every ordinary election. Lanes log what an operator needs of those. -->
  <logger name="io.microraft" level="error"/>
  <!-- An import reads ZooKeeper's files with its code, and says itself what is wrong with them. -->
  <logger name="org.apache.zookeeper.server" level="error"/>
  <root level="warn">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
