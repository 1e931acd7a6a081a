# One image for every role and command: docker build -t skerry .
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /src
COPY . .
RUN mvn -B -q -T 4 -Dquick -Dmaven.test.skip -pl edge/cli -am package \
 && mkdir /package \
 && cp -r bin LICENSE edge/cli/target/skerry.jar edge/cli/target/lib /package

FROM eclipse-temurin:25-jdk
# curl is for health checks, and for the chart to look up a pod's zone.
RUN apt-get update \
 && apt-get install -y --no-install-recommends curl tini \
 && rm -rf /var/lib/apt/lists/*
COPY --from=build /package /opt/skerry
ENV PATH=/opt/skerry/bin:$PATH
# The caches for fast starts fit only the JDK that makes them.
RUN skerry train \
 && chmod -R a+rX /opt/skerry \
 && install -d -o 10001 -g 0 -m 770 /var/lib/skerry
USER 10001
WORKDIR /var/lib/skerry
EXPOSE 9400 9401
# As PID 1, a JVM would miss a SIGTERM that comes while it starts.
ENTRYPOINT ["tini", "--", "skerry"]
