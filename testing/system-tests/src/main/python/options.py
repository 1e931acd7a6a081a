"""The command line of answer-check."""
import argparse

_parser = argparse.ArgumentParser(prog='answer-check', description='Break a cluster under load, and compare every answer with a model.')
_parser.add_argument('--seed', type=int, default=1, help='decides the data and the faults; odd seeds give regions followers')
_parser.add_argument('--seconds', type=int, default=360, help='how long to cause faults')
_parser.add_argument('--faults', type=lambda text: text.split(','), help='only these faults, with commas; name one twice to have it more often')
_parser.add_argument('--clients', type=lambda text: text.split(','), help='only these clients, with commas')
_parser.add_argument('--no-deletes', action='store_true', help='a delete keeps wide scans from the files that it covers')
_parser.add_argument('--flush-age', type=int, help='in seconds; otherwise the seed decides')
_parser.add_argument('--rate', default='80k', help='points a second of the bulk load, which makes files spill')
_parser.add_argument('--plant', action='store_true', help='make the model forget a point of each write, so that the check must fail')
OPTIONS = _parser.parse_args()
