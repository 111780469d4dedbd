# 4500. Terms
