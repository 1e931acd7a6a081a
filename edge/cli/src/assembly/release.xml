<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <fileSets>
    <fileSet>
      <directory>${project.build.directory}</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>skerry.jar</include>
        <include>lib/**</include>
        <include>aot/*.aot</include>
        <include>aot/*.classes</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/../../bin</directory>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/../..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>*.md</include>
        <include>LICENSE</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>journal/**</include>
        <!-- The manual links to these. -->
        <include>*/*/src/main/java/**</include>
        <include>testing/known-bugs/scripts/**</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
