"""On a versioned bucket, `--purge` reports success after the finalize while an old version of an audit page has the erased name in clear.

Promised: a `--purge` waits for the masking, and fails while old versions remain (docs/removing.md).
Happens: the delete was purged before the finalize. Masking its page leaves an old version, for which no purge looks until there is another delete.
The control makes another delete first, and its purge is refused as it should be.
"""
import os, re, subprocess
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True, bin=os.environ['SKERRY_LAST_BIN'])


def s3(path, *options):
    return subprocess.run(['curl', '-sSf', '--noproxy', '*', '--aws-sigv4', 'aws:amz:us-east-1:s3', '--user', 'checker:checker-secret', '-H', 'x-amz-content-sha256: UNSIGNED-PAYLOAD',
                           *options, f'http://127.0.0.1:{c.port + 90}/bucket{path}'], capture_output=True, check=True).stdout


def purge():
    return c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=100)


def holders():
    listed = re.findall('<Version>(.*?)</Version>', s3('?versions=').decode())
    versions = [[re.search(f'<{tag}>(.*?)</', each)[1] for tag in ('Key', 'VersionId', 'IsLatest')] for each in listed]
    return [(key, latest == 'true') for key, id, latest in versions if '/audit/' in key and b'alicewonder' in s3(f'/{key}?versionId={id}')]


assert c.write(f'm,customer=alicewonder1 v=1 {ms()}')[0] == 204
assert c.delete('m_v{customer=~"alicewonder.*"}')[0] == 204 and purge()[0] == 204
s3('?versioning=', '-X', 'PUT', '-d', '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>')
c.down()
c.bin = BIN
c.up()
assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20)
assert until(lambda: not any(latest for _, latest in holders()), 30, 1)
if CONTROL:
    assert c.delete('unrelated')[0] == 204
answer, held = purge(), holders()
verdict(answer[0] == 204 and held, f'the purge gives {answer}, and the name is in clear in (key, is it the latest) {held}')
