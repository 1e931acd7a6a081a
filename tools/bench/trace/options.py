p='edge/cli/src/main/java/io/skerry/cli/local/LocalNode.java'; s=open(p).read()
s=s.replace('    ProcessBuilder builder =','''    String group = System.getenv("G_" + id.substring(0, 1) + Integer.parseInt(id.substring(1)) % Integer.parseInt(System.getenv().getOrDefault("GROUPS_" + id.substring(0,1), "1")));
    for (String more : new String[] {group, System.getenv("N_" + id)})
      if (more != null && !more.isBlank()) launch.addAll(launch.indexOf("-jar"), List.of(more.replace("%i", id).trim().split(" +")));
    if (id.startsWith("s") && System.getenv("J_" + Integer.parseInt(id.substring(1)) % Integer.parseInt(System.getenv().getOrDefault("GROUPS_s", "1"))) instanceof String other) {
      launch.set(launch.indexOf("-jar") + 1, other + "/skerry.jar");
      launch.removeIf(o -> o.startsWith("-XX:AOTCache=") || o.startsWith("-Dskerry.warmUp.classes"));
      launch.addAll(launch.indexOf("-jar"), new AotCache(Path.of(other + "/skerry.jar")).warmingOptions(options.role()));
    }
    ProcessBuilder builder =''')
open(p,'w').write(s)

p='edge/runtime/src/main/java/io/skerry/runtime/LowPriority.java'; s=open(p).read()
s=s.replace('if (Boolean.getBoolean(FEW_CORES_PROPERTY)) {','if (Boolean.getBoolean(FEW_CORES_PROPERTY) && !(Boolean.getBoolean("free") && Thread.currentThread().getName().contains("query"))) {')
open(p,'w').write(s)
