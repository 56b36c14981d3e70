<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cinnabar</groupId>
    <artifactId>cinnabar</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>cinnabar-cluster</artifactId>
  <description>The members of a cluster, and their quorums.</description>

  <dependencies>
    <dependency>
      <groupId>io.cinnabar</groupId>
      <artifactId>cinnabar-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
