# 4503-objects-across-terms
