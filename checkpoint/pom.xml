<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cinnabar</groupId>
    <artifactId>cinnabar</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>cinnabar-checkpoint</artifactId>
  <description>Writes, loads, compacts and scrubs the checkpoints of the engine's state.</description>

  <dependencies>
    <dependency>
      <groupId>io.cinnabar</groupId>
      <artifactId>cinnabar-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
