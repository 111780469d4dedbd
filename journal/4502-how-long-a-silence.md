# 4502-how-long-a-silence
